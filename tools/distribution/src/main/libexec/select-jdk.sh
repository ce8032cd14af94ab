# shellcheck shell=bash
# Sourced by scripts that need Java. Defines select_jdk, which exports JAVA_HOME.

readonly required_java_version=25

is_supported_jdk() {
  local line
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  while read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      ((BASH_REMATCH[1] >= required_java_version))
      return
    fi
  done <"$1/release"
  return 1
}

select_jdk() {
  local candidate java_on_path
  if is_supported_jdk "${JAVA_HOME:-}"; then
    return
  fi
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    ~/.sdkman/candidates/java/* ~/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "error: Flipstore needs JDK $required_java_version or later, and none was found." \
    "Install one (package temurin-$required_java_version-jdk or openjdk-$required_java_version-jdk," \
    "or from https://adoptium.net) and set JAVA_HOME to its directory." >&2
  exit 1
}
