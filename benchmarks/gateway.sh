#!/usr/bin/env bash
# Compares gateways with stock PostgreSQL, direct connections, PgBouncer in session mode and minimal_relay.c. All proxies
# are in front of one compute. It needs Debian's pgbouncer package, and for the relay a C compiler and liburing-dev.
#
# PATHS lists what to compare, in each of ROUNDS rounds:
#   stock, direct, gateway
#   gateway,THREADS,UTILIZATION_PERCENT[,pin], which lends no socket
#   pgbouncer,PROCESSES
#   relay,PROCESSES,epoll|io_uring,tcp|unix
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/stock.sh
source "$(dirname "$0")/stock.sh"
read -ra paths <<<"${PATHS:-stock direct gateway gateway,8,60,pin pgbouncer,1 pgbouncer,8}"
scale=${SCALE:-300}
seconds=${SECONDS_PER_RUN:-4}
port=${BASE_PORT:-26440}
relay_source=$(realpath "$(dirname "$0")/minimal_relay.c")

start_cluster --object-latency s3
load_database shop 200MB --cache-size $((scale * 90 + 2000))MB
start_stock_server shop $((scale * 22 + 500))
trap 'jobs -p | xargs -r kill; stop_servers' EXIT
declare -A uris=([stock]=$stock_uri [direct]=$(get_compute shop direct_uri)) pids
[[ ${uris[direct]} =~ ://([^:]+):([^@]+)@([^:]+):([0-9]+) ]]
read -r _ user password server_host server_port <<<"${BASH_REMATCH[*]}"

# The argument is the process count.
start_pgbouncer() {
  echo "\"$user\" \"$password\"" >users
  cat >"pgbouncer-$port.ini" <<END
[databases]
postgres = host=$server_host port=$server_port
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = $port
so_reuseport = 1
unix_socket_dir =
auth_type = scram-sha-256
auth_file = users
default_pool_size = 100
server_idle_timeout = 1
$( ((EUID != 0)) || echo "user = nobody")
END
  for _ in $(seq "$1"); do
    "${PGBOUNCER:-/usr/sbin/pgbouncer}" --quiet "pgbouncer-$port.ini" &
    pids[$path]+=" $!"
  done
}

# Arguments are the process count, the I/O interface and the socket family toward the server.
start_relay() {
  local server_address=$server_port
  [[ $3 == unix ]] && server_address=/proc/$(get_compute shop pid)/cwd/../socket/.s.PGSQL.$server_port
  [[ -x relay ]] || cc -O2 -o relay "$relay_source" -luring
  for _ in $(seq "$1"); do
    ./relay "$2" "$port" "$server_address" &
    pids[$path]+=" $!"
  done
}

# Arguments are none, or the thread count, the utilization limit and optionally `pin`.
start_gateway() {
  local uri
  uri=$("$BRANCHLINE" uri shop --endpoint writes)
  uris[$path]=${uri/@*\//@127.0.0.1:$port/}
  "$BRANCHLINE" serve gateway --name "gateway-$port" --config "$BRANCHLINE_CLUSTER_DIR/branchline.toml" \
    --data-directory "$BRANCHLINE_CLUSTER_DIR/gateway-$port" --data-port "$port" --control-port $((port + 1)) \
    ${1:+--forwarding-threads "$1" --max-thread-utilization-percent "$2" --socket-loan-threshold 0} ${3:+--pin-threads} &>/dev/null &
  pids[$path]=$!
}

for path in "${paths[@]}"; do
  [[ -v uris[$path] ]] && continue
  uris[$path]="postgresql://$user:$password@127.0.0.1:$port/postgres"
  IFS=, read -ra fields <<<"$path"
  "start_${fields[0]}" "${fields[@]:1}"
  port=$((port + 2))
done

load_pgbench() {
  pgbench -i -q -s "$scale" "$1" 2>/dev/null
  psql -Xq -c CHECKPOINT -c 'CREATE EXTENSION pg_prewarm' -c "SELECT pg_prewarm('pgbench_accounts')" "$1" >/dev/null
  pgbench -n -M prepared -c 64 -j 8 -T 5 "$1" >/dev/null
}
{ "$BRANCHLINE" bench load --uri "$stock_uri" --size 200MB >/dev/null && load_pgbench "$stock_uri"; } &
load_pgbench "${uris[direct]}"
wait $!

# Each workload takes a URI, and prints the transaction count, the rate, and the p50 and p99 in microseconds.
run_tpcb() {
  local rate
  rate=$(pgbench -n -M prepared -c 64 -j 8 -T "$seconds" --log "$1" | awk '/^tps/ { print int($3) }')
  cut -d ' ' -f 3 pgbench_log.* | sort -n |
    awk -v rate="$rate" '{ us[NR] = $1 } END { print NR, rate, us[int(NR / 2)], us[int(NR * 0.99)] }'
  rm pgbench_log.*
}

run_pipelined_orders() {
  BRANCHLINE_BENCH_URI=$1 "$BRANCHLINE" --json bench run --warmup 500ms --duration "${seconds}s" --no-verify |
    jq -r '(.runs[0] // error(tojson)) | [.counters.commit_count, (.control.writes | .rate, .p50_ms * 1000, .p99_ms * 1000)]
      | map(round) | @tsv'
}

tick_microseconds=$((1000000 / $(getconf CLK_TCK)))
for workload in ${WORKLOADS:-tpcb pipelined_orders}; do
  declare -A results=()
  for _ in $(seq "${ROUNDS:-3}"); do
    for path in "${paths[@]}"; do
      # Without a proxy, this shell stands in: it uses no CPU while it waits.
      read -ra proxy_pids <<<"${pids[$path]:-$$}"
      start_ticks=$(sum_cpu_ticks "${proxy_pids[@]}")
      read -r count rate p50 p99 < <("run_$workload" "${uris[$path]}")
      cpu=$((($(sum_cpu_ticks "${proxy_pids[@]}") - start_ticks) * tick_microseconds / count))
      results[$path]+=" | $rate $p50 $p99 $cpu"
    done
  done
  echo "== $workload: TPS, p50, p99 and proxy CPU per transaction in microseconds, for each round"
  for path in "${paths[@]}"; do echo "$path${results[$path]}"; done
done
