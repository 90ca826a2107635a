#!/usr/bin/env bash
# Reports steady-state speed on each path to a server, and on a peer with the same durability: stock PostgreSQL with two
# standbys, one of which must flush each commit. The PATHS alternate for ROUNDS rounds:
#
#   gateway    a cluster gateway
#   forwarded  a local gateway that lends no socket, and so forwards every message
#   direct     no gateway; the order clients use no TLS here, because they cannot verify the server's certificate
#   peer       the stock server, also without a gateway
#
# MEASURES selects from the measure_* functions below. Each gets a new cluster and a new peer, with TLS on both if TLS=1.
# `sysbench` needs that program, and confines servers and clients to SYSBENCH_CPUS.
#
# For separate machines, run it on the clients' host with URIS="direct=URI peer=URI NAME=URI...". Those are then the
# paths. Both servers must be empty, and all URIs but the peer's must lead to the same branch.
set -euo pipefail
seconds=${SECONDS_PER_RUN:-5}
size_mb=${SIZE_MB:-300}
# The round-trip time of every link of the local cluster and of the peer, by measure.
declare -A link_delays=([hot_row]=4ms)
declare -A uris=()
read -ra paths <<<"${PATHS:-gateway forwarded direct peer}"
if [[ ${URIS:-} ]]; then
  read -ra entries <<<"$URIS"
  paths=("${entries[@]%%=*}")
  for entry in "${entries[@]}"; do uris[${entry%%=*}]=${entry#*=}; done
  : "${uris[direct]:?URIS needs direct=URI}" "${uris[peer]:?URIS needs peer=URI}"
fi

if (($# == 0)); then
  echo "|Measure$(printf '|%s' "${paths[@]}")|"
  echo "|---$(printf '|---%.0s' "${paths[@]}")|"
  for measure in ${MEASURES:-orders hot_row sysbench index_scans}; do
    if [[ ${URIS:-} ]]; then
      bash "$0" "$measure"
      continue
    fi
    launcher=()
    [[ $measure == sysbench ]] && launcher=(taskset --cpu-list "${SYSBENCH_CPUS:-0-4}")
    cache_mb=${CACHE_MB:-8000}
    [[ $measure == index_scans ]] && cache_mb=$((size_mb / 8))
    "${launcher[@]}" "${BRANCHLINE:-target/release/branchline}" bench with-stock --stock-standbys 2 ${TLS:+--tls} \
      ${link_delays[$measure]:+"--stock-link-delay=${link_delays[$measure]}"} \
      --stock-set "shared_buffers=${cache_mb}MB" -- bash "$0" "$measure" "$cache_mb"
  done
  exit
fi

# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/workloads.sh
SIZE_MB=$size_mb source "$(dirname "$0")/workloads.sh"
PATH=$postgres_programs:$PATH

# Replay on the peer's standbys would take CPU from the next run.
wait_for_replay() {
  psql -Xq "${uris[peer]}" -c "DO \$\$ DECLARE end_lsn pg_lsn := pg_current_wal_flush_lsn(); BEGIN
    WHILE EXISTS (SELECT FROM pg_stat_replication WHERE replay_lsn < end_lsn) LOOP PERFORM pg_sleep(0.05); END LOOP; END \$\$"
}

# Arguments are a label and a command, which prints one figure for the server at WRITE_URI.
report_row() {
  local path
  local -A figures=()
  for _ in $(seq "${ROUNDS:-3}"); do
    for path in "${paths[@]}"; do
      wait_for_replay
      figures[$path]+="${figures[$path]:+, }$(WRITE_URI=${uris[$path]} "${@:2}")"
    done
  done
  echo "|$1$(for path in "${paths[@]}"; do echo -n "|${figures[$path]}"; done)|"
}

# The arguments are a command that loads the server at WRITE_URI.
load_both_servers() {
  WRITE_URI=${uris[direct]} "$@" >/dev/null &
  WRITE_URI=${uris[peer]} "$@" >/dev/null
  psql -Xq "${uris[peer]}" -c CHECKPOINT
  wait $!
}

run_bench() {
  BRANCHLINE_BENCH_URI=$WRITE_URI "$BRANCHLINE" --json bench "$@"
}

# Arguments are a jq filter of the measured window, and then those of `bench run`.
select_order_figure() {
  run_bench run --no-verify --warmup 500ms --duration "${seconds}s" "${@:2}" |
    jq -r "def round_ms: . * 100 | round / 100; (.runs[0] // error(tojson)).control | $1"
}

measure_orders() {
  local mode
  load_both_servers run_bench load --size "${size_mb}MB"
  report_row "8 readers beside ${WRITE_RATE:-12000} TPS, reads/s (p99, ms)" \
    select_order_figure '.reads | "\(.rate | round) (\(.p99_ms | round_ms))"' --readers 8 --write-rate "${WRITE_RATE:-12000}"
  report_row "Transaction p50 at 4,000 TPS, ms" select_order_figure '.writes.p50_ms | round_ms' --write-rate 4000
  for mode in pipelined statement; do
    report_row "128 clients in $mode mode, TPS" \
      select_order_figure '.writes.rate | round' --mode "$mode" --write-rate 0 --writers 128
  done
}

run_statements() {
  printf '%s;\n' "$@" | psql -XqAt --set=ON_ERROR_STOP=1 "$WRITE_URI"
}

# The argument is autocommit, pipelined or statement.
update_hot_row() {
  pgbench -n -M prepared -c 64 -j 8 -T "$seconds" -f "$(dirname "$0")/workloads/hot-row-$1.sql" "$WRITE_URI" |
    awk '/^tps/ { print int($3) }'
}

measure_hot_row() {
  local mode
  load_both_servers run_statements "CREATE TABLE counter AS SELECT 0 AS value" "CREATE TABLE entries (client_id int)"
  for mode in autocommit pipelined; do
    report_row "One hot row, 64 clients in $mode mode, TPS" update_hot_row "$mode"
  done
}

get_sysbench_rate() {
  run_sysbench --threads=32 "--time=$seconds" run | grep -oP 'transactions:.*\(\K[0-9]+'
}

measure_sysbench() {
  load_both_servers load_workload sysbench
  report_row "sysbench oltp_read_write, TPS" get_sysbench_rate
}

# Arguments are the ORDER BY clause and the number of rows to read.
time_index_scan() {
  local start_time=${EPOCHREALTIME/./} row_count
  row_count=$(run_statements "SET enable_sort = off" "SET max_parallel_workers_per_gather = 0" "SET jit = off" \
    "SELECT count(payload) FROM (SELECT payload FROM scanned ORDER BY $1 LIMIT $2)")
  ((row_count == $2)) || { echo "ORDER BY $1 returned $row_count rows instead of $2" >&2 && return 1; }
  echo $(((${EPOCHREALTIME/./} - start_time) / 1000))
}

# The peer's misses are served by the operating system's cache.
measure_index_scans() {
  local order row_count=$((size_mb * 850))
  load_both_servers run_statements "CREATE TABLE scanned AS SELECT id, hashint4(id) AS random_key, repeat('x', 1000) AS payload
    FROM generate_series(1, $row_count) id" "CREATE INDEX ON scanned (id)" "CREATE INDEX ON scanned (random_key)" \
    "VACUUM (FREEZE, ANALYZE) scanned"
  for order in id "id DESC" random_key; do
    report_row "Index scan by $order, ms" time_index_scan "$order" "$row_count"
  done
}

# Adds the path `forwarded`.
start_forwarding_gateway() {
  local address port=${FORWARDED_PORT:-26434}
  address=$(grep -oP '@\K[^/]*' <<<"${uris[gateway]}")
  BRANCHLINE_TOKEN=$("$BRANCHLINE" --json token create benchmark --scope gateway | jq -r .token) BRANCHLINE_LOG=error \
    "$BRANCHLINE" serve local-gateway --gateways "$address" --port "$port" --socket-loan-threshold 0 \
    ${TLS:+--ca-file "$ca_file"} &
  # shellcheck disable=SC2064
  trap "kill $!; \"\$BRANCHLINE\" cluster down --destroy &>/dev/null" EXIT
  until pg_isready -q -h 127.0.0.1 -p "$port"; do kill -0 $! && sleep 0.1 || exit; done
  uris[forwarded]=${uris[gateway]/$address/127.0.0.1:$port}
}

# Arguments are the cache size in MB, and the link delay or an empty string.
start_local_paths() {
  ca_file=$BRANCHLINE_CLUSTER_DIR/tls/ca.crt
  start_cluster --object-latency s3 ${TLS:+--tls} ${2:+"--link-delay=$2"}
  "$BRANCHLINE" database create shop --cache-size "$1MB" >/dev/null
  uris[gateway]=$("$BRANCHLINE" uri shop --endpoint writes)
  uris[direct]=$("$BRANCHLINE" --json branch show shop | jq -r .compute.direct_uri)
  uris[peer]=$BRANCHLINE_BENCH_BASELINE_URI
  unset BRANCHLINE_BENCH_BASELINE_URI
  [[ ${paths[*]} != *forwarded* ]] || start_forwarding_gateway
  uris[gateway]+=${TLS:+&sslmode=verify-full&sslrootcert=$ca_file}
}

if [[ ${URIS:-} ]]; then
  trap 'rmdir "$BRANCHLINE_CLUSTER_DIR"' EXIT
else
  start_local_paths "$2" "${link_delays[$1]:-}"
fi
"measure_$1"
