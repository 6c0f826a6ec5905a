# shellcheck shell=sh
# Functions that install conda-forge packages. They run in the repository.

install_packages() {
  if ! command -v micromamba >/dev/null; then
    echo "kelvin: micromamba is not on PATH; it installs the packages of .ci/environment.yml." \
      "See https://mamba.readthedocs.io/en/latest/installation/micromamba-installation.html" >&2
    exit 1
  fi
  micromamba --quiet --yes "$@" --override-channels --channel conda-forge
}

# Installs the packages of file $1 in directory $2, unless they are there.
ensure_environment() {
  cmp -s "$1" "$2/environment.yml" && return
  echo "kelvin: installing the packages of $1 in $2" >&2
  rm -rf "$2"
  install_packages create --file "$1" --prefix "$2"
  cp "$1" "$2/environment.yml"
}
