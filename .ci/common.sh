# shellcheck shell=bash
# Sourced by the scripts in .ci. The working directory is the repository's root.

export EPOCHKV="${EPOCHKV:-$PWD/target/release/epochkv}"
export PIP_DISABLE_PIP_VERSION_CHECK=1 PYTHONDONTWRITEBYTECODE=1
tools_directory=$PWD/target/tools
mkdir -p "$tools_directory"
# The commits of 0.3.0 and 0.4.0, by cluster version.
RELEASE_COMMITS=([4]=95d4efa88873f84d987ad88590fdb16edcc247fa [5]=3dec1cb9b55b7d43485c1523a0e4144d432c0e80)

# Prints the path of the executable of the release with cluster version $1.
get_release_binary_path() {
  echo "$PWD/target/previous-release/${RELEASE_COMMITS[$1]}/epochkv"
}

# Prints the machine's CPU count. `nproc` would count only a stage's current CPU set.
get_cpu_count() {
  echo "${CI_CPU_COUNT:-$(nproc)}"
}

# Runs .ci/setup/$1 for a suite that was started directly. Under .ci/run, that script is an earlier stage.
run_setup() {
  [ -n "${CI_STAGE:-}" ] || ".ci/setup/$1"
}

# Installs Debian packages. Concurrent stages wait for each other, because apt-get fails on a held lock.
install_packages() {
  DEBIAN_FRONTEND=noninteractive flock "$tools_directory" sh -c \
    'apt-get update -qq && apt-get install -qq --yes --no-install-recommends "$@"' sh "$@"
}

# Usage: require_program PROGRAM [PACKAGE]. Installs PACKAGE, by default PROGRAM, unless PROGRAM is on PATH.
require_program() {
  command -v "$1" >/dev/null || install_packages "${2:-$1}"
}

# Puts the virtual environment target/tools/$1 first on PATH, and creates it if it is missing.
activate_venv() {
  [ -x "$tools_directory/$1/bin/pip" ] || python3 -m venv "$tools_directory/$1"
  export PATH="$tools_directory/$1/bin:$PATH"
}

# Starts `epochkv dev` with the given arguments, and exports EPOCHKV_CLUSTER once it serves.
# The cluster is stopped and deleted when the calling shell exits.
start_dev_cluster() {
  dev_directory=$(mktemp -d)
  export EPOCHKV_CLUSTER="$dev_directory/cluster.json"
  "$EPOCHKV" dev --data-dir "$dev_directory" "$@" >/dev/null &
  dev_pid=$!
  trap 'kill "$dev_pid"; wait "$dev_pid"; rm -rf "$dev_directory"' EXIT
  for _ in {1..600}; do
    [ -f "$EPOCHKV_CLUSTER" ] && return
    kill -0 "$dev_pid"
    sleep 0.1
  done
  echo "epochkv dev did not write $EPOCHKV_CLUSTER within 60 s" >&2
  return 1
}
