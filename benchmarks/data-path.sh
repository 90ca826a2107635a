#!/usr/bin/env bash
# Compares direct connections with stock PostgreSQL on the same disk: pgbench's load and commits.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/stock.sh
source "$(dirname "$0")/stock.sh"
scale=${SCALE:-100}
seconds=${SECONDS_PER_RUN:-6}
client_count=${CLIENTS:-64}
# pgbench's tables and indexes take about 15 MB for each unit of scale.
data_mb=$((scale * 15))

start_cluster "$@"
"$BRANCHLINE" database create shop --cache-size $((data_mb * 6))MB &>/dev/null
start_stock_server shop $((data_mb * 3 / 2))

# Arguments are a label, a URI, and then those of pgbench.
run_pgbench() {
  local rate
  rate=$(pgbench -n -M prepared -c "$client_count" -j 8 -T "$seconds" --log "${@:3}" "$2" | awk '/^tps/ { print int($3) }')
  cut -d ' ' -f 3 pgbench_log.* | sort -n | awk -v label="$1" -v rate="$rate" \
    '{ us[NR] = $1 } END { printf "%s: %d/s, p50 %d us, p99 %d us\n", label, rate, us[int(NR / 2)], us[int(NR * 0.99)] }'
  rm pgbench_log.*
}

# Arguments are those of `database update`.
restart_with() {
  "$BRANCHLINE" database update shop "$@" &>/dev/null
  "$BRANCHLINE" swap shop &>/dev/null
  uri=$(get_compute shop direct_uri)
}

uri=$(get_compute shop direct_uri)
for server in stock direct; do
  [[ $server == stock ]] && server_uri=$stock_uri || server_uri=$uri
  echo "$server load: $(pgbench -i -q -s "$scale" "$server_uri" 2>&1 | grep -o 'client-side.*s')"
  psql -Xq -c CHECKPOINT -c 'CREATE EXTENSION pg_prewarm' -c "SELECT pg_prewarm('pgbench_accounts')" "$server_uri" >/dev/null
  run_pgbench "$server tpcb" "$server_uri"
  run_pgbench "$server tpcb at 12000" "$server_uri" --rate 12000
  run_pgbench "$server insert, 1 client" "$server_uri" -c 1 -j 1 -T 2 -f <(echo "INSERT INTO pgbench_history VALUES (1)")
  run_pgbench "$server connect" "$server_uri" -c 1 -j 1 -T 1 --connect --select-only
done

restart_with --set branchline.pipelined_commit=off
pgbench -n -S -M prepared -c 16 -j 8 -T 2 "$uri" >/dev/null
psql -Xq -c "SELECT pg_prewarm('pgbench_accounts')" "$uri" >/dev/null
run_pgbench "one flush tpcb" "$uri"
run_pgbench "one flush tpcb at 12000" "$uri" --rate 12000
