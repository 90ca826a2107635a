#!/usr/bin/env bash
# Times branch starts with the metadata of 40 TB and 30 days, beside a small database: 128 shards with 39 runs each,
# 40,000 relation segments, and transaction status for 1.9 billion XIDs after seven wraparounds. Build its tool first:
#   cargo build --release -p branchline-page-store --example synthetic_history
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/stock.sh
source "$(dirname "$0")/stock.sh"
synthetic_history=$(realpath "${SYNTHETIC_HISTORY:-target/release/examples/synthetic_history}")
xid=1900000000
xids_per_segment=1048576
# Otherwise autovacuum would freeze everything at once, and truncate the transaction status.
freeze_setting=autovacuum_freeze_max_age=2000000000

# Arguments are a label and a database. Prints the milliseconds from `branch create` to the branch's first row.
time_branch_starts() {
  local index start_time times=()
  for ((index = 0; index < ${START_COUNT:-5}; index++)); do
    start_time=${EPOCHREALTIME/./}
    "$BRANCHLINE" branch create "$2/start-$start_time" &>/dev/null
    [[ $(run_sql "$2/start-$start_time" "SELECT id FROM sample") == 7 ]]
    times+=($(((${EPOCHREALTIME/./} - start_time) / 1000)))
    "$BRANCHLINE" branch delete "$2/start-$start_time" &>/dev/null
  done
  echo "$1, create to first row, ms: ${times[*]}"
}

start_cluster --object-latency s3 --page-servers "${PAGE_SERVERS:-8}"
"$BRANCHLINE" database create small &>/dev/null
run_sql small "CREATE TABLE sample AS SELECT 7 AS id"
start_stock_server small 128
psql -Xq "$stock_uri" -c "CREATE TABLE sample AS SELECT 7 AS id" -c "ALTER SYSTEM SET $freeze_setting"
"${as_server[@]}" pg_ctl -D data stop >/dev/null
"${as_server[@]}" pg_resetwal --epoch 7 --next-transaction-id "$xid" data >/dev/null
seq 0 $((xid / xids_per_segment)) | xargs printf 'data/pg_xact/%04X\n' | "${as_server[@]}" xargs truncate -s 256K
"${as_server[@]}" pg_ctl -D data -l log -o "$stock_options" start >/dev/null
"$BRANCHLINE" database import large --from "$stock_uri" --shards "${SHARDS:-128}" --set "$freeze_setting" --cutover >/dev/null
add_sparse_tables large
"$BRANCHLINE" gc large &>/dev/null
"$synthetic_history" "$BRANCHLINE_CLUSTER_DIR/branchline.toml" large

"$BRANCHLINE" cluster down &>/dev/null
"$BRANCHLINE" cluster up &>/dev/null
for database in small large; do
  START_COUNT=1 time_branch_starts "$database, just after all nodes restarted" "$database"
done
echo "large: $(run_sql large "SELECT (pg_current_xact_id()::text::int8 >> 32) || ' wraparounds, ' ||
  (SELECT count(*) FROM pg_ls_dir('pg_xact')) || ' status segments, ' || pg_size_pretty(2 * pg_relation_size('sparse_1'))")"
for _ in 1 2; do
  time_branch_starts small small
  time_branch_starts large large
done
