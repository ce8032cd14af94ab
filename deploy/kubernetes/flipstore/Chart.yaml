apiVersion: v2
name: flipstore
description: Key lookups on tables that are rebuilt in full and swapped under load
version: 0.5.0
appVersion: 0.5.0
