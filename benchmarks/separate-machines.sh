#!/usr/bin/env bash
# Loads a large database on a deployed cluster, and runs restores, branch churn, cleanup and a swap under its traffic.
# Run it on a client machine with the variables of docs/deployment.md: `separate-machines.sh load`, `run`, then `verify`.
# Shards split during the run if controller.max_shard_mb is a little above SIZE divided by their count after the load.
set -euo pipefail

branchline=${BRANCHLINE:-branchline}
database=${DATABASE:-shop}
output_directory=${OUTPUT_DIRECTORY:-.}
run_seconds=${RUN_SECONDS:-1200}
control_seconds=${CONTROL_SECONDS:-60}
churn_seconds=${CHURN_SECONDS:-120}
windows_file=$output_directory/windows.txt
targets_file=$output_directory/targets.txt
failures_file=$output_directory/failures.txt
history_file=$output_directory/history.bin

get_time() {
  date -u +%FT%T.%6NZ
}

# Arguments are those of `branchline uri`. Connections are spread over the gateways.
get_uri() {
  echo "$("$branchline" uri "$@")&load_balance_hosts=random"
}

# Arguments are a branch's name and a query.
run_sql() {
  "$branchline" psql "$database/$1" -- -qAtX -v ON_ERROR_STOP=1 -c "$2"
}

# The argument is a branch's name. The sum depends on every column of every row.
compute_checksum() {
  local table
  for table in stock orders order_lines shipments; do
    run_sql "$1" "SELECT count(*), sum(hash_record_extended($table, 0)) FROM $table"
  done
}

# Prints the time and each page server's count of shards.
print_shard_counts() {
  echo "$(get_time) shards: $("$branchline" node list | awk '$2 == "page-server" { printf "%s ", $5 }')"
}

load_database() {
  "$branchline" database create "$database" --shards "${SHARDS:-4}" --cache-size "${CACHE_SIZE:-12GB}" \
    --retention "${RETENTION:-20m}" --set max_connections=700 --set maintenance_work_mem=1GB
  print_shard_counts
  BRANCHLINE_BENCH_URI=$(get_uri "$database") "$branchline" bench load --size "${SIZE:-50GB}" &
  # This branch predates the splits, and the retention window passes it before `verify` reads it again.
  sleep "${EARLY_BRANCH_SECONDS:-20}"
  "$branchline" branch create "$database/early"
  compute_checksum early | tee "$output_directory/early-checksum.txt"
  print_shard_counts
  wait $!
  print_shard_counts
  run_sql main 'SELECT pg_size_pretty(pg_database_size(current_database())), pg_current_wal_lsn()'
}

# Arguments are a name and a command. A failure is recorded, and the run continues.
record_window() {
  local start_time
  start_time=$(get_time)
  echo "== $1 at $start_time"
  "${@:2}" || echo "$1" >>"$failures_file"
  echo "$1 $start_time $(get_time)" >>"$windows_file"
  print_shard_counts
}

# Arguments are the new branch's name, the target's age in seconds, and a command that precedes the restore.
restore_branch() {
  local target
  sh -c "$3"
  target=$(date -u -d "$2 seconds ago" +%FT%T.%6NZ)
  echo "restoring $target at $(get_time)"
  "$branchline" restore "$database" --name "$1" --at "$target" --route reads
  echo "$1 $target" >>"$targets_file"
}

# Arguments are those of restore_branch. The readers run as fast as they can, first on `main`.
measure_restore() {
  BRANCHLINE_BENCH_URI=$(get_uri "$database" --endpoint reads) "$branchline" bench run --writers 0 \
    --readers "${READERS:-32}" --duration "${RESTORE_SECONDS:-60}s" --no-verify \
    --event "$(printf '%q ' "$0" restore "$@")" && "$branchline" endpoint set "$database" reads --branch main
}

measure_swap() {
  "$branchline" swap "$database" && sleep "$control_seconds"
}

# Each branch takes checked reads and writes of its own before its deletion.
churn_branches() {
  local index deadline=$((SECONDS + churn_seconds))
  for ((index = 0; SECONDS < deadline; index++)); do
    "$branchline" branch create "$database/churn-$$-$index" --at "$((1 + RANDOM % 60))s ago" &>/dev/null || return
    BRANCHLINE_BENCH_URI=$(get_uri "$database/churn-$$-$index") "$branchline" bench run --writers 2 \
      --write-rate 50 --readers 2 --check-freshness --warmup 0s --duration 2s --no-verify >/dev/null || return
    "$branchline" branch delete "$database/churn-$$-$index" &>/dev/null || return
  done
  echo "$index branches"
}

run_events() {
  record_window control sleep "$control_seconds"
  record_window swap measure_swap
  record_window recent-restore measure_restore recent 5 true
  record_window churn churn_branches
  record_window added-page-servers sh -c "$ADD_PAGE_SERVERS"
  record_window cleanup "$branchline" gc "$database"
  record_window old-restore measure_restore old "$SECONDS" true
  record_window degraded-restore measure_restore degraded 5 "$KILL_PAGE_SERVER"
  record_window remainder sleep $((SECONDS < run_seconds ? run_seconds - SECONDS : 0))
}

run_traffic() {
  local name start_time end_time
  : "${ADD_PAGE_SERVERS:?a command that starts more page servers}" "${KILL_PAGE_SERVER:?a command that kills one}"
  rm -f "$windows_file" "$targets_file" "$failures_file"
  BRANCHLINE_BENCH_URI=$(get_uri "$database" --endpoint writes) "$branchline" bench run \
    --write-rate "${WRITE_RATE:-12000}" --writers "${WRITERS:-320}" --long-writers 2 --readers 32 --read-rate 1000 \
    --check-freshness --warmup "${WARMUP_SECONDS:-120}s" --duration 5s --no-verify --history-file "$history_file" \
    --timeline-file "$output_directory/timeline.csv" --event "$0 events"
  while read -r name start_time end_time; do
    echo "$name, from $start_time to $end_time"
    "$branchline" bench report --history-file "$history_file" --from "$start_time" --to "$end_time"
  done <"$windows_file"
  [[ ! -e $failures_file ]]
}

# Arguments are a branch's name, and then those of `bench verify`.
verify_branch() {
  local result
  result=$(BRANCHLINE_BENCH_URI=$(get_uri "$database/$1") "$branchline" bench verify \
    --history-file "$history_file" "${@:2}")
  echo "$1: $result"
}

verify_database() {
  local name target pid pids=()
  verify_branch main &
  pids+=($!)
  while read -r name target; do
    verify_branch "$name" --at "$target" --clock-skew "${CLOCK_SKEW:-0s}" &
    pids+=($!)
  done <"$targets_file"
  compute_checksum early | diff "$output_directory/early-checksum.txt" -
  echo "early: its checksum is unchanged"
  for pid in "${pids[@]}"; do wait "$pid"; done
}

case ${1:-} in
load) load_database ;;
run) run_traffic ;;
verify) verify_database ;;
events) run_events ;;
restore) restore_branch "${@:2}" ;;
*) echo "usage: $0 load|run|verify" >&2 && exit 2 ;;
esac
