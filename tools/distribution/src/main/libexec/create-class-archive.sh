#!/usr/bin/env bash
# Usage: create-class-archive.sh default|all ARCHIVE CONFIG_FILE CLASS_LIST...
# Archives the listed classes and those of "doctor" and "get", which load the clients
# of S3, coordinators and servers even if they fail. "all" adds the archives for ZGC and for "get".
# Existing archives are kept. See journal/warm-start.md.
set -euo pipefail

launcher=$(dirname "${BASH_SOURCE[0]}")/../bin/flipstore
scope=$1
archive=$2
config_file=$3
class_lists=("${@:4}")
work_directory=$(mktemp -d "$archive.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# Usage: create_archive FILE JAVA_OPTION CLASS_LIST...
create_archive() {
  [[ ! -e $1 ]] || return 0
  # Class ids are local to one list. Entries with more fields belong to other class loaders.
  awk '/^@/ || (NF == 3 && sub(/ id: .*/, "")) { if (!seen[$0]++) print }' "${@:3}" >merged.classlist
  FLIPSTORE_JAVA_OPTIONS="-Xshare:dump $2 -XX:SharedClassListFile=merged.classlist -XX:SharedArchiveFile=classes.jsa" "$launcher"
  sync classes.jsa # The JVM does not verify an archive's checksum.
  mv -f classes.jsa "$1"
}

FLIPSTORE_JAVA_OPTIONS=-XX:DumpLoadedClassList=doctor.classlist "$launcher" doctor --config "$config_file" &
FLIPSTORE_JAVA_OPTIONS=-XX:DumpLoadedClassList=get.classlist "$launcher" get table key --config "$config_file" \
  --set client.bootstrap_timeout=1s &
wait

create_archive "$archive" -XX:+UseSerialGC {doctor,get}.classlist "${class_lists[@]}"
if [[ $scope == all ]]; then
  create_archive "${archive%.jsa}-zgc.jsa" -XX:+UseZGC {doctor,get}.classlist "${class_lists[@]}"
  create_archive "${archive%.jsa}-get.jsa" -XX:+AOTClassLinking get.classlist
fi
