#!/usr/bin/env bash
# Times one client that connects, runs SELECT 1 and disconnects, on stock PostgreSQL, on a compute and through a gateway.
# Arguments are those of `cluster up`; with --tls every link uses TLS.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/stock.sh
source "$(dirname "$0")/stock.sh"

start_cluster "$@"
"$BRANCHLINE" database create shop &>/dev/null
run_sql shop "SELECT 1" >/dev/null
start_stock_server shop 128
declare -A uris=([stock]=$stock_uri [direct]=$(get_compute shop direct_uri) [gateway]=$("$BRANCHLINE" uri shop))
if [[ " $* " == *" --tls "* ]]; then
  "${as_server[@]}" openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=localhost \
    -keyout data/server.key -out data/server.crt 2>/dev/null
  psql -Xq -c "ALTER SYSTEM SET ssl = on" -c "SELECT pg_reload_conf()" "$stock_uri" >/dev/null
fi

echo "SELECT 1" >select.sql
for _ in $(seq "${ROUNDS:-3}"); do
  for path in stock direct gateway; do
    pgbench -n --connect -t 100 -f select.sql --log "${uris[$path]}" >/dev/null
    # The log's latency omits the login, so this takes the time between two transactions' ends.
    awk '{ end = $5 * 1e6 + $6; if (NR > 1) print end - previous; previous = end }' pgbench_log.* | sort -n |
      awk -v path="$path" '{ us[NR] = $1 } END { printf "%s: p50 %d us, p90 %d us; ", path, us[50], us[90] }'
    rm pgbench_log.*
  done
  echo
done
