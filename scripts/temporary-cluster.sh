# shellcheck shell=bash
# Sourced by the benchmark scripts: a temporary local cluster that is deleted on exit. scripts/benchmark lists the
# environment variables.

summary_filter=$(dirname "$(realpath "${BASH_SOURCE[0]}")")/benchmark-summary.jq
binary=$(realpath "${EPOCHKV_BINARY:-target/release/epochkv}")
read -ra dev_arguments <<<"${DEV_ARGUMENTS:---nodes 45}"
data_parent=${DATA_PARENT:-target}
startup_timeout_s=120

mkdir -p "$data_parent"
run_directory=$(realpath "$(mktemp -d "$data_parent/benchmark.XXXXXX")")
cluster_file=$run_directory/cluster/cluster.json
report_file=$run_directory/report.json
dev_pid=
bench_pid=
export EPOCHKV_CLUSTER=$cluster_file

delete_cluster() {
  [[ -z $bench_pid ]] || kill "$bench_pid" 2>/dev/null || true
  if [[ -n $dev_pid ]]; then
    kill "$dev_pid" 2>/dev/null || true
    wait "$dev_pid" || true
  fi
  rm -rf "$run_directory"
}
trap delete_cluster EXIT

start_cluster() {
  "$binary" dev --data-dir "$run_directory/cluster" --base-port 0 "${dev_arguments[@]}" >"$run_directory/dev.log" 2>&1 &
  dev_pid=$!
  until [[ -e $cluster_file ]]; do
    if ((SECONDS > startup_timeout_s)) || ! kill -0 "$dev_pid" 2>/dev/null; then
      cat "$run_directory/dev.log" >&2
      echo "epochkv dev exited, or did not serve within $startup_timeout_s s" >&2
      exit 1
    fi
    sleep 0.2
  done
}

# Starts `epochkv bench ARGUMENTS...` in the background.
start_bench() {
  : >"$run_directory/bench.log"
  timeout --kill-after 5 "${TIMEOUT_S:-800}" "$binary" bench "$@" --report "$report_file" \
    > >(tee "$run_directory/bench.log" >&2) 2>&1 &
  bench_pid=$!
}

# Waits until that run reports the first second of the phase $1, and fails if the run has ended.
wait_for_phase() {
  until grep -q " $1 second " "$run_directory/bench.log"; do
    kill -0 "$bench_pid"
    sleep 0.1
  done
}

# Waits for the end of that run, sets exit_status, and keeps the report.
finish_bench() {
  exit_status=0
  wait "$bench_pid" || exit_status=$?
  bench_pid=
  [[ -z ${REPORT_FILE:-} ]] || cp "$report_file" "$REPORT_FILE"
}
