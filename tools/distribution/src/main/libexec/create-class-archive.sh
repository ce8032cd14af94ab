#!/usr/bin/env bash
# Usage: create-class-archive.sh ARCHIVE CONFIG_FILE CLASS_LIST...
# Archives the listed classes and those of "doctor" and "get", which load the clients
# of S3, coordinators and servers even if they fail.
set -euo pipefail

launcher=$(dirname "${BASH_SOURCE[0]}")/../bin/flipstore
archive=$1
work_directory=$(mktemp -d "$archive.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

FLIPSTORE_JAVA_OPTIONS=-XX:DumpLoadedClassList=doctor.classlist "$launcher" doctor --config "$2" &
FLIPSTORE_JAVA_OPTIONS=-XX:DumpLoadedClassList=get.classlist "$launcher" get table key --config "$2" \
  --set client.bootstrap_timeout=1s &
wait

# Class ids are local to one list. Entries with more fields belong to other class loaders.
awk '/^@/ || (NF == 3 && sub(/ id: .*/, "")) { if (!seen[$0]++) print }' {doctor,get}.classlist "${@:3}" >merged.classlist

FLIPSTORE_JAVA_OPTIONS="-Xshare:dump -XX:SharedClassListFile=merged.classlist -XX:SharedArchiveFile=classes.jsa" "$launcher"
sync classes.jsa # The JVM does not verify an archive's checksum.
mv -f classes.jsa "$archive"
