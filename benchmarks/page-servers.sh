#!/usr/bin/env bash
# Measures the page servers' CPU time, and traffic that depends on them while one is lost and while shards split.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
duration=${DURATION:-10s}

# Arguments are a label and a command.
measure_event() {
  echo "== $1"
  run_orders small-cache --duration "$duration" --readers 8 --read-rate 4000 --event "$2" | grep -E 'writes|reads|errors'
}

start_networked_cluster --object-latency s3
load_database cached 500MB
pids=("$(get_node_pid page-server-1)" "$(get_node_pid page-server-2)" "$(get_node_pid page-server-3)")
"$BRANCHLINE" gc cached &>/dev/null
first_ticks=$(sum_cpu_ticks "${pids[@]}")
run_orders cached --warmup 0s --duration 20s | grep writes
used_ticks=$(($(sum_cpu_ticks "${pids[@]}") - first_ticks))
echo "CPU of all page servers: $((used_ticks * 1000000 / $(getconf CLK_TCK) / 240000)) us per offered transaction"
"$BRANCHLINE" database delete cached &>/dev/null

load_database small-cache "${SIZE:-1GB}" --cache-size 128MB
measure_event "3 shards split into 6" "'$BRANCHLINE' database update small-cache --shards 6 >/dev/null 2>&1"
measure_event "a page server killed" "kill -KILL ${pids[0]}"
