#!/usr/bin/env bash
# Measures traffic at 12,000 offered TPS while a gateway, controller, compute host or page server is killed, and while a
# PostgreSQL server is paused.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
timeline=$BRANCHLINE_CLUSTER_DIR/timeline.csv

# Arguments are a label, a command, and then those of `bench run`.
measure_fault() {
  echo "== $1"
  run_orders shop --warmup 1s --duration "${DURATION:-10s}" --timeline-file "$timeline" --event "$2" "${@:3}" |
    grep -E 'control|event|errors'
}

# Prints when the last sliding second with under 90% of the offered writes ended, after the start of the longest pause.
report_recovery() {
  awk -F '[T:Z,]' 'NR > 1 {
      if (NR == 2) first = ($2 * 60 + $3) * 60 + $4
      millis = int((($2 * 60 + $3) * 60 + $4 - first + 86400) % 86400 * 1000 + 0.5)
      if (millis - last > pause) { pause = millis - last; pause_start = last }
      counts[last = millis] += $6
    } END {
      for (millis = pause_start; millis <= last; millis++) {
        sum += counts[millis] - (millis - 1000 >= pause_start ? counts[millis - 1000] : 0)
        if (sum < 10800) slow_end = millis
      }
      printf "the last second under 90%% ends %.1f s after the fault\n", (slow_end - pause_start) / 1000
    }' "$timeline"
}

start_cluster --object-latency s3 --controllers 2 --gateways 2
load_database shop "${SIZE:-1GB}"
# Clients use the first gateway of a URI.
measure_fault "other gateway" "kill -KILL $(get_node_pid gateway-2)"
measure_fault "controller, then a restore" \
  "kill -KILL $(get_node_pid controller-1); '$BRANCHLINE' restore shop --at '1s ago' >/dev/null 2>&1"
agent=$("$BRANCHLINE" branch show shop | grep -o 'compute-agent-[0-9]*')
measure_fault "compute host" "kill -KILL $(get_node_pid "$agent")"
report_recovery
postmaster=$("$BRANCHLINE" branch show shop --json | grep -oP '"pid": *\K[0-9]+')
measure_fault "paused server" "kill -STOP $postmaster \$(ps -o pid= --ppid $postmaster)"
report_recovery

# With this cache nearly every read reaches a page server.
"$BRANCHLINE" cluster start-node "$agent" &>/dev/null
"$BRANCHLINE" database update shop --cache-size 32MB &>/dev/null
"$BRANCHLINE" swap shop &>/dev/null
measure_fault "page server" "kill -KILL $(get_node_pid page-server-2)" --writers 0 --readers 8
