#!/usr/bin/env bash
# Usage: create-class-archive.sh ARCHIVE CONFIG_FILE CLASS_LIST...
# Archives the listed classes and those of "doctor", which uses the S3 and coordinator clients.
set -euo pipefail

launcher=$(dirname "${BASH_SOURCE[0]}")/../bin/flipstore
archive=$1
work_directory=$(mktemp -d "$archive.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

FLIPSTORE_JAVA_OPTIONS=-XX:DumpLoadedClassList=doctor.classlist "$launcher" doctor --config "$2" || true

# Class ids are local to one list. Entries with more fields belong to other class loaders.
awk '/^@/ || (NF == 3 && sub(/ id: .*/, "")) { if (!seen[$0]++) print }' doctor.classlist "${@:3}" >merged.classlist

FLIPSTORE_JAVA_OPTIONS="-Xshare:dump -XX:SharedClassListFile=merged.classlist -XX:SharedArchiveFile=classes.jsa" "$launcher"
sync classes.jsa # The JVM does not verify an archive's checksum.
mv -f classes.jsa "$archive"
