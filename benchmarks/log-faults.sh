#!/usr/bin/env bash
# Measures writes at 12,000 offered TPS while a log server is paused, slow or killed.
# ISOLATE_LOG_DISK=1 leaves the disk to the log servers.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/log-disk.sh
source "$(dirname "$0")/log-disk.sh"
duration=${DURATION:-5s}

# Arguments are a label and a command. Prints the writes without the fault, and from its start.
measure_fault() {
  echo "== $1"
  run_orders shop --warmup 1s --duration "$duration" --event "$2" | grep -E 'writes|errors'
}

start_cluster --object-latency s3
isolate_log_disk
load_database shop "${SIZE:-500MB}"
pids=("$(get_node_pid log-server-1)" "$(get_node_pid log-server-2)" "$(get_node_pid log-server-3)")

# Subscribers prefer one of the servers, so each fault visits all three.
pause_each="" slow_each="" kill_each=""
for index in 0 1 2; do
  pid=${pids[index]}
  pause_each+="kill -STOP $pid; sleep 4; kill -CONT $pid; sleep 2;"
  slow_each+="for _ in \$(seq 25); do kill -STOP $pid; sleep 0.1; kill -CONT $pid; sleep 0.02; done;"
  kill_each+="kill -KILL $pid; sleep 2; '$BRANCHLINE' cluster start-node log-server-$((index + 1)) >/dev/null 2>&1; sleep 2;"
done
measure_fault "each paused for 4 s" "$pause_each"
measure_fault "each running for 20 ms in every 120 ms" "$slow_each"
measure_fault "each killed and restarted" "$kill_each"
measure_fault "one killed" "kill -KILL $(get_node_pid log-server-1)"
