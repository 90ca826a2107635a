#!/usr/bin/env bash
# Reports what early lock release gains on one hot row, and what it costs readers and orders. Each value of
# branchline.early_lock_release in MODES has a database, and they alternate for ROUNDS rounds. LINK_DELAY may be empty.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/workloads.sh
source "$(dirname "$0")/workloads.sh"
PATH=$postgres_programs:$PATH
seconds=${SECONDS_PER_RUN:-3}
link_delay=${LINK_DELAY-4ms}
write_rate=${WRITE_RATE:-4000}
modes=${MODES:-off on}

# Arguments are a label and a command, which prints one figure for $database.
report_row() {
  local mode database row="|$1|"
  local -A figures=()
  for _ in $(seq "${ROUNDS:-3}"); do
    for mode in $modes; do
      database=shop-$mode
      figures[$mode]+="${figures[$mode]:+, }$("${@:2}")"
    done
  done
  for mode in $modes; do row+="${figures[$mode]}|"; done
  echo "$row"
}

get_pgbench_rate() {
  pgbench -n -M prepared -j 8 -T "$seconds" "$@" "$("$BRANCHLINE" uri "$database" --endpoint writes)" |
    awk '/^tps/ { print int($3) }'
}

# Arguments are autocommit, pipelined or statement, and the number of clients.
update_hot_row() {
  get_pgbench_rate -c "$2" -f "$(dirname "$0")/workloads/hot-row-$1.sql"
}

read_beside_hot_row() {
  seconds=$((seconds + 1)) update_hot_row autocommit 64 >/dev/null &
  sleep 1
  get_pgbench_rate -c 8 -f - <<<"TABLE $1"
  wait $!
}

# Arguments are a jq filter of the measured window, and then those of `bench run`.
summarize_orders() {
  run_orders "$database" --json --no-verify --warmup 500ms --duration "${seconds}s" "${@:2}" | jq -r \
    "[.runs[0].control | $1 | \"\(.rate | round) (\(.p99_ms * 100 | round / 100))\"] | join(\"; \")"
}

start_cluster ${link_delay:+"--link-delay=$link_delay"}
for mode in $modes; do
  load_database "shop-$mode" "${SIZE_MB:-300}MB" --cache-size 4GB --set "branchline.early_lock_release=$mode"
  run_sql "shop-$mode" "CREATE TABLE counter AS SELECT 0 AS value" "CREATE TABLE unrelated AS TABLE counter" \
    "CREATE TABLE entries (client_id int)"
done
echo "|Measure|${modes// /|}|"
report_row "Orders at $write_rate TPS; 8 readers (p99, ms)" \
  summarize_orders ".writes, .reads" --write-rate "$write_rate" --writers 128 --readers 8
for style in pipelined statement; do
  report_row "Orders, $style (p99, ms)" summarize_orders .writes --write-rate 0 --writers 128 --mode "$style"
done
for style in autocommit pipelined statement; do
  report_row "Hot row, 64 clients, $style" update_hot_row "$style" 64
done
report_row "Hot row, 16 clients" update_hot_row autocommit 16
for table in counter unrelated; do
  report_row "Reads of $table beside it" read_beside_hot_row "$table"
done
