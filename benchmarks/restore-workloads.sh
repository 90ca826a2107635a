#!/usr/bin/env bash
# Measures restores and lost machines under a high read rate. Run it on a client machine of a deployed cluster, with the
# variables of docs/deployment.md:
#
#   restore-workloads.sh load                 loads the tables of all workloads into one database of 50 GB
#   restore-workloads.sh warm WORKLOAD        caches the pages that the readers of WORKLOAD use
#   restore-workloads.sh restore WORKLOAD     commits a mistake, and restores `reads` to TARGET_AGE_SECONDS before the event
#   restore-workloads.sh observe WORKLOAD     runs only FAULT_COMMAND, such as `ssh page-3 systemctl kill branchline@page-server`
#
# WORKLOAD is `orders` or a name of workloads.sh. HOT_MB bounds what the readers of `orders` and `pgbench` use. EVENT_TIME is
# the event's Unix time. BRANCHLINE drives the cluster and BENCH the clients, so the first can be any release.
set -euo pipefail

export BRANCHLINE=${BRANCHLINE:-branchline}
# shellcheck source=benchmarks/workloads.sh
source "$(dirname "$0")/workloads.sh"
bench=${BENCH:-$BRANCHLINE}
database=${DATABASE:-shop}
hot_megabytes=${HOT_MB:-2000}
read_rate=${READ_RATE:-5000}
reader_count=${READERS:-96}
writer_count=${WRITERS:-96}
control_seconds=${CONTROL_SECONDS:-10}
# It must cover the time to full speed, and 10 s more.
window_seconds=${WINDOW_SECONDS:-15}
declare -A sizes=([orders]=30000 [pgbench]=16500 [procedures]=2000 [statements]=2000 [sysbench]=4000)
declare -A write_rates=([orders]=2000 [pgbench]=400 [procedures]=800 [statements]=300 [sysbench]=120)

get_uri() {
  echo "$("$BRANCHLINE" uri "$database" --endpoint "$1")&load_balance_hosts=random"
}

run_sql() {
  "$postgres_programs/psql" "$WRITE_URI" -XqAt -v ON_ERROR_STOP=1 -c "$1"
}

# The argument is a Unix time.
format_time() {
  date -u -d "@$1" +%FT%T.%6NZ
}

load_database() {
  local workload pid pids=()
  BRANCHLINE_BENCH_URI=$WRITE_URI "$bench" bench load --size "${sizes[orders]}MB" &
  pids+=($!)
  for workload in pgbench procedures sysbench; do
    size_megabytes=${sizes[$workload]} load_workload "$workload" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
  run_sql 'CREATE EXTENSION pg_prewarm; CREATE TABLE mistakes (id bigint);
    SELECT pg_size_pretty(pg_database_size(current_database()))'
}

# Rows were loaded in the order of their keys, so the first rows are in the first part of each table and index.
warm_workload() {
  local partial_relations='' whole_relations=''
  case $1 in
  orders) partial_relations='(orders|order_lines)(_pkey)?' whole_relations='stock.*' ;;
  pgbench) partial_relations='pgbench_accounts.*' ;;
  sysbench) whole_relations='sbtest[0-9]+(_pkey)?|k_[0-9]+' ;;
  *) whole_relations='(customer|inventory|purchase|item).*' ;;
  esac
  run_sql "SELECT pg_size_pretty(8192 * sum(pg_prewarm(oid, 'read', 'main', 0, block_count - 1)))
    FROM pg_class, LATERAL (SELECT (pg_relation_size(oid) / 8192 * CASE WHEN relname ~ '^($whole_relations)$' THEN 1
      WHEN relname ~ '^($partial_relations)$' THEN least(1, 1.01 * $hot_megabytes / ${sizes[$1]}) END)::bigint AS block_count)
    WHERE relkind IN ('r', 'i') AND block_count > 0"
}

# Arguments are the workload, the seconds and a directory. It writes each read's end, scheduled start and start to `read-times`.
run_readers() {
  local options=(--protocol=prepared "--file=$script_directory/order-status.sql")
  case $1 in
  pgbench) options=(--protocol=prepared --select-only "--define=scale=$((hot_megabytes / 15))") ;;
  sysbench) options=("--file=$script_directory/sysbench-select.sql" "--define=table_size=$((size_megabytes * 500))") ;;
  esac
  "$postgres_programs/pgbench" "$read_uri" --no-vacuum "--time=$2" "--client=$reader_count" --jobs=8 "--rate=$read_rate" \
    "--define=warehouses=$((size_megabytes / 25))" --log "--log-prefix=$3/read-log" "${options[@]}" >/dev/null
  awk '{ time = $5 + $6 / 1e6; printf "%.6f %.6f %.6f\n", time, time - $3 / 1e6, time - ($3 - $7) / 1e6 }' \
    "$3"/read-log.* >"$3/read-times"
}

# Arguments are the workload, and then those of `bench run`.
measure_event() {
  local directory pids=() event_seconds run_seconds=$((event_time + window_seconds + 1 - EPOCHSECONDS))
  local command=("$bench" bench run --no-verify --event-time "$(format_time "$event_time")" "${@:2}")
  export BRANCHLINE_BENCH_URI=$WRITE_URI BRANCHLINE_BENCH_READ_URI=$read_uri
  if [[ $1 == orders ]]; then
    "${command[@]}" --duration "${control_seconds}s" --duration-after-event "${window_seconds}s" --each-second \
      --writers "$writer_count" --write-rate "$write_rate" \
      --readers "$reader_count" --read-rate "$read_rate" --read-size "${hot_megabytes}MB"
    return
  fi
  directory=$(mktemp -d)
  run_workload "$1" "$writer_count" "$write_rate" "$run_seconds" "$directory" &
  pids+=($!)
  run_readers "$1" "$run_seconds" "$directory" &
  pids+=($!)
  "${command[@]}" --duration 0s --writers 0 | tee "$directory/event"
  { wait "${pids[0]}" && wait "${pids[1]}"; } || { tail -n 5 "$directory/report" && return 1; }
  event_seconds=$(grep -oP 'took \K[0-9.]+' "$directory/event")
  printf 'control %s %s\nevent %s %s %s\n' $((event_time - control_seconds)) "$event_time" "$event_time" \
    $((event_time + window_seconds)) "$((event_time + ${event_seconds%.*})).${event_seconds#*.}" >"$directory/windows"
  "$bench" bench summarize --times-file "$directory/times" --windows-file <(cut -d ' ' -f 1-3 "$directory/windows") \
    --rate "$write_rate" | sed 's/^/  writes, /'
  "$bench" bench summarize --times-file "$directory/read-times" --windows-file "$directory/windows" \
    --rate "$read_rate" | sed 's/^ */  reads, /'
  rm -r "$directory"
}

measure_restore() {
  local name=restored-$event_time target
  target=$(format_time $((event_time - ${TARGET_AGE_SECONDS:-60})))
  run_sql "INSERT INTO mistakes VALUES ($event_time)"
  measure_event "$1" --correct-read-query "SELECT NOT EXISTS (SELECT FROM mistakes WHERE id = $event_time)" \
    --event "${FAULT_COMMAND:-true}; $BRANCHLINE restore $database --at $target --name $name --route reads >/dev/null"
  "$BRANCHLINE" endpoint set "$database" reads --branch main >/dev/null
  "$BRANCHLINE" branch delete "$database/$name" &>/dev/null
}

if [[ ${1:-} == load ]]; then
  "$BRANCHLINE" database create "$database" --shards "${SHARDS:-8}" --cache-size "${CACHE_SIZE:-4GB}" \
    --retention "${RETENTION:-25m}" --set maintenance_work_mem=1GB
elif [[ ! ${1:-} =~ ^(warm|restore|observe)$ || -z ${sizes[${2:-none}]:-} ]]; then
  echo "usage: $0 load, or $0 warm|restore|observe WORKLOAD" >&2
  exit 2
else
  size_megabytes=${sizes[$2]}
  write_rate=${WRITE_RATE:-${write_rates[$2]}}
fi
WRITE_URI=$(get_uri writes)
read_uri=$(get_uri reads)
event_time=${EVENT_TIME:-$((EPOCHSECONDS + ${WARMUP_SECONDS:-5} + control_seconds))}
case $1 in
load) load_database ;;
warm) warm_workload "$2" ;;
restore) measure_restore "$2" ;;
observe) measure_event "$2" --event "${FAULT_COMMAND:-true}" ;;
esac
