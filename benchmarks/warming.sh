#!/usr/bin/env bash
# Measures the start of a stopped branch, and then a restore and a swap with a large hot set at 12,000 offered TPS.
# Arguments are those of `cluster up`.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

# Prints the milliseconds that `branchline psql` takes to return one row from branch $1.
time_first_row() {
  local start_time=${EPOCHREALTIME/./}
  "$BRANCHLINE" psql "$1" -- --command 'SELECT * FROM orders LIMIT 1' >/dev/null
  echo $(((${EPOCHREALTIME/./} - start_time) / 1000))
}

# Arguments are a database and a number of new branches.
time_starts() {
  local index stopped=() running=()
  for ((index = 0; index < $2; index++)); do
    "$BRANCHLINE" branch create "$1/start-$index" &>/dev/null
    stopped+=("$(time_first_row "$1/start-$index")")
    running+=("$(time_first_row "$1/start-$index")")
    "$BRANCHLINE" branch delete "$1/start-$index" &>/dev/null
  done
  echo "first row on $1, ms: stopped ${stopped[*]}; running ${running[*]}"
}

start_cluster --object-latency s3 "$@"
load_database small 50MB
time_starts small 10
load_database shop "${SIZE:-4GB}" --cache-size "${CACHE_SIZE:-6GB}"
echo "== restore"
run_orders shop --duration "${DURATION:-10s}" --readers 8 --event "$BRANCHLINE restore shop --at '5s ago' --route reads >/dev/null 2>&1"
echo "== swap"
run_orders shop --duration "${DURATION:-10s}" --event "$BRANCHLINE swap shop >/dev/null 2>&1"
grep -ohP 'page_count=[0-9]{5,} time=\S+' "$BRANCHLINE_CLUSTER_DIR"/logs/compute-agent-*.log | tail -2
time_starts shop 3
