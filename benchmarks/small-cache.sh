#!/usr/bin/env bash
# Compares pgbench with the data cached and with a cache of 1/8 of the data, in turns, on direct connections. It also
# reports the page servers' CPU time, which includes ingest, flushes, merges and reads.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/stock.sh
source "$(dirname "$0")/stock.sh"
scale=${SCALE:-100}
# pgbench's tables and indexes take about 15 MB for each unit of scale.
data_mb=$((scale * 15))

start_networked_cluster "$@"
"$BRANCHLINE" database create cached --cache-size $((data_mb * 6))MB &>/dev/null
"$BRANCHLINE" database create small --cache-size $((data_mb / 8))MB &>/dev/null
add_clients_to_path cached
mapfile -t page_server_pids < <("$BRANCHLINE" cluster status --json | jq '.nodes[] | select(.role == "page-server").pid')

# Arguments are a label, a database, and then those of pgbench.
run_pgbench() {
  local ticks output
  ticks=$(sum_cpu_ticks "${page_server_pids[@]}")
  output=$(pgbench -n -M prepared -c "${CLIENTS:-64}" -j 8 -T "${SECONDS_PER_RUN:-6}" "${@:3}" "$(get_compute "$2" direct_uri)")
  awk -v label="$1, $2" -v ticks=$(($(sum_cpu_ticks "${page_server_pids[@]}") - ticks)) '/actually processed/ { count = $NF }
    /^tps/ { printf "%s: %d TPS, %.0f us of page-server CPU each\n", label, $3, ticks * 10000 / count }' <<<"$output"
}

for database in cached small; do
  pgbench -i -q -s "$scale" "$(get_compute "$database" direct_uri)" &>/dev/null
  run_pgbench warm-up "$database" >/dev/null
done
for _ in 1 2 3; do
  run_pgbench tpcb-like cached
  run_pgbench tpcb-like small
done
run_pgbench select small --select-only
run_pgbench "select, 1 client" small --select-only -c 1 -j 1 -T 2
