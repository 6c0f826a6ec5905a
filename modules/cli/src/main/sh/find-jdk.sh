# shellcheck shell=sh disable=SC2034
# Sets jdk and jdk_version to a JDK 25, or exits. Runs on every command, so it avoids subprocesses.

check_jdk() {
  [ -x "$1/bin/java" ] && [ -r "$1/release" ] || return 1
  while IFS='="' read -r key _ value _; do
    case $key=$value in
      JAVA_VERSION=25 | JAVA_VERSION=25.*)
        jdk=$1
        jdk_version=$value
        return 0
        ;;
    esac
  done <"$1/release"
  return 1
}

find_jdk() {
  for candidate in "${JAVA_HOME:-/nonexistent}" /usr/lib/jvm/*25* /usr/java/*25* /opt/*jdk*25* \
    /opt/java/* "${HOME:-}"/.sdkman/candidates/java/25* "${HOME:-}"/.jdks/*25* \
    "${CONDA_PREFIX:-}/lib/jvm" /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    check_jdk "$candidate" && return
  done
  candidate=$(command -v java) && candidate=$(readlink -f "$candidate") &&
    check_jdk "${candidate%/bin/java}"
}

if ! find_jdk; then
  echo "kelvin: no JDK 25 was found in JAVA_HOME (${JAVA_HOME:-unset}), /usr/lib/jvm or PATH." \
    "Install one ('apt-get install openjdk-25-jdk', 'conda install -c conda-forge openjdk=25'" \
    "or https://adoptium.net) and set JAVA_HOME to it." >&2
  exit 1
fi
