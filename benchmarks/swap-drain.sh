#!/usr/bin/env bash
# Measures swaps under closed-loop workloads that are hard to drain. LINK_DELAY, such as 4ms, applies after the load.
#
#   hot1      pgbench at scale 1 with 64 clients
#   hot10     pgbench at scale 10 with 200 clients
#   saturated pgbench's simple-update script, which has no hot row, with 200 clients
#   mixed     single statements, beside as many clients with transactions of 10 and of 40 round trips
#   prefix    32 clients with transactions of 14 reads and then 4 writes, like those of sysbench
#   long      short transactions, beside 10 clients with 1-10 s transactions and 100 with 1-2 s transactions
#   pool      short transactions, beside 50 clients whose transactions take 1-10 s once in 100 times, and otherwise 5 ms
#
# In the last two, all transactions begin with the same statements, and only the short clients' commits are counted.
# Each swap is reported beside a control window of the same length that follows it. OUTPUT_DIRECTORY keeps the logs.
# AGENT_CPUS, such as "0-3 4-7", gives each compute agent its own CPUs, so that the replacement takes none from the old server.
# SUMMARIZER names a binary with `bench summarize`, which release 0.1.0 lacks.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

pgbench=$("$BRANCHLINE" install-runtime | awk '$1 ~ /^postgres/ { print $2 }')/bin/pgbench
insert='INSERT INTO pgbench_history DEFAULT VALUES;'

# Arguments are the client count, and optionally the lines of a script.
start_clients() {
  local script=$directory/script-${#client_pids[@]} options=("--builtin=${builtin_name:-tpcb-like}")
  if (($# > 1)); then
    printf '%s\n' "${@:2}" >"$script"
    options=("--file=$script")
  fi
  "$pgbench" "$uri" --no-vacuum --protocol=prepared --time=3600 "--client=$1" --jobs=2 --log "--log-prefix=$directory/${log_name:-log}" \
    "${options[@]}" >/dev/null &
  client_pids+=($!)
}

# Arguments are the client count, and an expression for the milliseconds that each transaction stays open after its write.
start_timed_clients() {
  start_clients "$1" "\\set duration $2" "BEGIN; $insert" '\sleep :duration ms' 'COMMIT;'
}

for workload in ${WORKLOADS:-hot1 hot10 saturated mixed prefix long pool}; do
  start_cluster ${LINK_DELAY:+--link-delay=0s} "$@"
  index=0
  for cpus in ${AGENT_CPUS:-}; do taskset -apc "$cpus" "$(get_node_pid "compute-agent-$((++index))")" >/dev/null; done
  "$BRANCHLINE" database create "$workload" --cache-size 1GB &>/dev/null
  uri=$("$BRANCHLINE" uri "$workload" --endpoint writes)
  "$pgbench" "$uri" -qi "--scale=$([[ $workload == @(hot10|saturated) ]] && echo 10 || echo 1)" 2>/dev/null
  start_cluster ${LINK_DELAY:+"--link-delay=$LINK_DELAY"}
  directory=$(mktemp -d)
  client_pids=()
  case $workload in
  hot1) start_clients 64 ;;
  hot10) start_clients 200 ;;
  saturated) builtin_name=simple-update start_clients 200 ;;
  mixed)
    start_clients 16 "$insert"
    for count in 8 38; do start_clients 16 'BEGIN;' "$(printf "$insert\n%.0s" $(seq $count))" 'COMMIT;'; done
    ;;
  prefix)
    start_clients 32 'BEGIN;' "$(printf 'TABLE pgbench_branches;\n%.0s' {1..14})" "$(printf "$insert\n%.0s" {1..4})" 'COMMIT;'
    ;;
  long)
    start_timed_clients 32 10
    log_name=other start_timed_clients 10 'random(1000, 10000)'
    log_name=other start_timed_clients 100 'random(1000, 2000)'
    ;;
  pool)
    start_timed_clients 32 10
    log_name=other start_timed_clients 50 'CASE WHEN random(1, 100) = 1 THEN random(1000, 10000) ELSE 5 END'
    ;;
  esac
  sleep "${WARMUP_SECONDS:-15}"
  for ((index = 1; index <= ${SWAP_COUNT:-3}; index++)); do
    start_time=$EPOCHREALTIME
    start_seconds=$SECONDS
    "$BRANCHLINE" swap "$workload" --timeout "${SWAP_TIMEOUT:-60s}" &>/dev/null || echo "swap $index failed"
    echo "swap $index took $((SECONDS - start_seconds)) s"
    sleep 3
    echo "event-$index $start_time $EPOCHREALTIME" >>"$directory/windows"
    start_time=$EPOCHREALTIME
    sleep $((SECONDS - start_seconds))
    echo "control-$index $start_time $EPOCHREALTIME" >>"$directory/windows"
  done
  # pgbench takes this signal for the end of its time, and completes its log.
  kill -ALRM "${client_pids[@]}"
  for pid in "${client_pids[@]}"; do wait "$pid" || echo "clients failed"; done
  awk '$3 ~ /^[0-9]+$/ { printf "%d.%06d\n", $5, $6 }' "$directory"/log.* >"$directory/times"
  control_rate=$(awk 'NR == FNR { if (/^control/) { start[NR] = $2; end[NR] = $3; seconds += $3 - $2 } next }
    { for (window in start) count += $1 >= start[window] && $1 < end[window] } END { printf "%.0f", count / seconds }' \
    "$directory/windows" "$directory/times")
  echo "$workload, relative to the controls' $control_rate TPS"
  "${SUMMARIZER:-$BRANCHLINE}" bench summarize --times-file "$directory/times" --windows-file "$directory/windows" --rate "$control_rate"
  [[ -z ${OUTPUT_DIRECTORY:-} ]] || cp -r "$directory" "$OUTPUT_DIRECTORY/$workload"
  rm -r "$directory"
  "$BRANCHLINE" database delete "$workload" &>/dev/null
done
[[ -z ${OUTPUT_DIRECTORY:-} ]] || cp -r "$BRANCHLINE_CLUSTER_DIR/logs" "$OUTPUT_DIRECTORY"
grep -hP '(drained|swapped) a server' "$BRANCHLINE_CLUSTER_DIR"/logs/compute*.log | sort | sed -E 's/.*: (\w+ a server) branch=\S*/\1/'
