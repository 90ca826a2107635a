#!/usr/bin/env bash
# Measures how a replacement follows bulk updates of tables larger than the cache, for each count of concurrent sessions
# in SESSION_COUNTS. It prints the WAL rate, the largest replay lag, and the time from the last commit to the switch.
# With CACHE_SIZE=4GB the primary waits for no page, and writes faster. Arguments are those of `cluster up`.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
table_count=12

# Prints the bytes by which a standby's replay is behind, or nothing while none accepts connections.
measure_lag() {
  local signal_file port
  signal_file=$(find "$BRANCHLINE_CLUSTER_DIR"/nodes/compute-agent-*/servers -maxdepth 3 -name standby.signal | head -1)
  port=$(sed -n 4p "${signal_file%/*}/postmaster.pid")
  printf '%s\n' 'SELECT pg_current_wal_lsn() AS head \gset' "\\connect -reuse-previous=on \"port=$port options=''\"" \
    "SELECT :'head' - pg_last_wal_replay_lsn()" | "$BRANCHLINE" psql shop -- -XqAt --set=ON_ERROR_STOP=1
}

# Updates all rows of table $1 in one transaction that lasts DURATION seconds.
update_table() {
  run_sql shop "DO \$\$ BEGIN WHILE clock_timestamp() < now() + '${DURATION:-10} s' LOOP
    UPDATE bulk_$1 SET amount = amount + 1; END LOOP; END \$\$"
  echo "${EPOCHREALTIME/./}" >"$BRANCHLINE_CLUSTER_DIR/commit-time"
}

start_cluster --object-latency s3 "$@"
"$BRANCHLINE" database create shop --cache-size "${CACHE_SIZE:-64MB}" &>/dev/null
for ((index = 0; index < table_count; index++)); do
  run_sql shop "CREATE TABLE bulk_$index (id int PRIMARY KEY, amount int, padding text)" \
    "INSERT INTO bulk_$index SELECT id, 0, repeat(md5(id::text), 6) FROM generate_series(1, 200000) id" &
done
wait

for session_count in ${SESSION_COUNTS:-1 4 12}; do
  start_lsn=$(run_sql shop 'SELECT pg_current_wal_lsn()') start_time=${EPOCHREALTIME/./} pids=() max_lag=0
  for ((index = 0; index < session_count; index++)); do
    update_table "$index" &
    pids+=($!)
  done
  sleep 1
  "$BRANCHLINE" swap shop &>/dev/null && echo "${EPOCHREALTIME/./}" >"$BRANCHLINE_CLUSTER_DIR/switch-time" &
  swap_pid=$!
  while ps -p "$(IFS=,; echo "${pids[*]}")" >/dev/null; do
    lag=$(measure_lag 2>/dev/null) && ((lag > max_lag)) && max_lag=$lag
    sleep 0.2
  done
  wait "$swap_pid"
  end_time=$(<"$BRANCHLINE_CLUSTER_DIR/commit-time") switch_time=$(<"$BRANCHLINE_CLUSTER_DIR/switch-time")
  wal_bytes=$(run_sql shop "SELECT pg_current_wal_lsn() - '$start_lsn'")
  echo "$session_count sessions: $((wal_bytes / (end_time - start_time))) MB/s of WAL for $(((end_time - start_time) / 1000000)) s," \
    "largest lag $((max_lag / 1000000)) MB, switch $(((switch_time - end_time) / 1000)) ms after the last commit"
done
echo "restarts of a replacement: $(cat "$BRANCHLINE_CLUSTER_DIR"/logs/compute-agent-*.log | grep -c 'fell behind')"
