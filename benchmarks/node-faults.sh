#!/usr/bin/env bash
# Measures traffic at 12,000 offered TPS while a gateway, controller, page server or compute host is killed.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

# Arguments are a label, a command, and then those of `bench run`.
measure_fault() {
  echo "== $1"
  run_orders shop --warmup 1s --duration "${DURATION:-10s}" --event "$2" "${@:3}" | grep -E 'control|event|errors'
}

start_cluster --object-latency s3 --controllers 2 --gateways 2
load_database shop "${SIZE:-1GB}"
# Clients use the first gateway of a URI.
measure_fault "other gateway" "kill -KILL $(get_node_pid gateway-2)"
measure_fault "controller, then a restore" \
  "kill -KILL $(get_node_pid controller-1); '$BRANCHLINE' restore shop --at '1s ago' >/dev/null 2>&1"
agent=$("$BRANCHLINE" branch show shop | grep -o 'compute-agent-[0-9]*')
measure_fault "compute host" "kill -KILL $(get_node_pid "$agent")"

# With this cache nearly every read reaches a page server.
"$BRANCHLINE" cluster start-node "$agent" &>/dev/null
"$BRANCHLINE" database update shop --cache-size 32MB &>/dev/null
"$BRANCHLINE" swap shop &>/dev/null
measure_fault "page server" "kill -KILL $(get_node_pid page-server-2)" --writers 0 --readers 8
