#!/usr/bin/env bash
# Compares readers through the cluster gateway of each program in the arguments with stock PostgreSQL behind PgBouncer.
# Both hops use TLS, and all paths use the same cores, alternately for ROUNDS rounds. Each runs READERS closed-loop readers
# beside each of WRITE_RATES. There is no link delay, which would hide the proxy's cost. It needs Debian's pgbouncer.
set -euo pipefail
client_program=$(realpath "${BRANCHLINE:-target/release/branchline}")
if [[ -z ${BRANCHLINE_BENCH_BASELINE_URI:-} ]]; then
  exec "$client_program" bench with-stock --tls --stock-standbys 2 -- bash "$0" "${@:-$client_program}"
fi
stock_uri=$BRANCHLINE_BENCH_BASELINE_URI
unset BRANCHLINE_BENCH_BASELINE_URI
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
mapfile -t programs < <(realpath "$@")
parent_directory=$BRANCHLINE_CLUSTER_DIR
chmod 711 "$parent_directory"
labels=() uris=() proxy_pids=()

stop_paths() {
  local index
  jobs -p | xargs -r kill
  for index in "${!programs[@]}"; do
    "${programs[index]}" cluster down --destroy --cluster-dir "$parent_directory/$index" &>/dev/null || true
  done
  rm -r "$parent_directory"
}

start_pgbouncer() {
  local directory=$parent_directory/pgbouncer port=${PGBOUNCER_PORT:-26435} data_directory server_port user
  IFS='|' read -r data_directory server_port user < <(psql -XAt "$stock_uri" \
    -c "SELECT current_setting('data_directory'), current_setting('port'), current_user")
  mkdir -m 700 "$directory"
  cp "$data_directory"/server.{crt,key} "$directory"
  echo "\"$user\" \"$(grep -oP '://[^:@]*:\K[^@]*(?=@)' <<<"$stock_uri")\"" >"$directory/users"
  cat >"$directory/pgbouncer.ini" <<END
[databases]
postgres = host=127.0.0.1 port=$server_port
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = $port
unix_socket_dir =
auth_type = scram-sha-256
auth_file = $directory/users
default_pool_size = 200
max_client_conn = 400
client_tls_sslmode = require
client_tls_cert_file = $directory/server.crt
client_tls_key_file = $directory/server.key
server_tls_sslmode = require
$( ((EUID != 0)) || echo "user = nobody")
END
  ((EUID != 0)) || chown -R nobody "$directory"
  "${PGBOUNCER:-/usr/sbin/pgbouncer}" --quiet "$directory/pgbouncer.ini" &
  labels+=(PgBouncer) uris+=("${stock_uri/:$server_port\//:$port/}") proxy_pids+=($!)
}

trap stop_paths EXIT
for index in "${!programs[@]}"; do
  BRANCHLINE=${programs[index]} BRANCHLINE_CLUSTER_DIR=$parent_directory/$index
  start_cluster --tls
  "$BRANCHLINE" database create shop --cache-size 4GB &>/dev/null
  labels+=("program $((index + 1))") proxy_pids+=("$(get_node_pid gateway-1)")
  uris+=("$("$BRANCHLINE" uri shop --endpoint writes)&sslmode=verify-full&sslrootcert=$BRANCHLINE_CLUSTER_DIR/tls/ca.crt")
done
# shellcheck source=benchmarks/stock.sh
source "$(dirname "$0")/stock.sh"
add_clients_to_path shop
start_pgbouncer
for uri in "${uris[@]}"; do "$client_program" bench load --uri "$uri" --size "${SIZE_MB:-100}MB" >/dev/null; done

for write_rate in ${WRITE_RATES:-none 4000}; do
  [[ $write_rate == none ]] && write_arguments=(--writers 0) || write_arguments=(--write-rate "$write_rate")
  for _ in $(seq "${ROUNDS:-3}"); do
    for index in "${!uris[@]}"; do
      start_ticks=$(sum_cpu_ticks "${proxy_pids[index]}")
      report=$("$client_program" --json bench run --uri "${uris[index]}" --no-verify --warmup 500ms \
        --duration "${SECONDS_PER_RUN:-3}s" --readers "${READERS:-8}" "${write_arguments[@]}")
      cpu_micros=$((($(sum_cpu_ticks "${proxy_pids[index]}") - start_ticks) * 1000000 / $(getconf CLK_TCK)))
      jq -r --arg name "write rate $write_rate, ${labels[index]}" --argjson cpu "$cpu_micros" '.runs[0] |
        "\($name): \(.control.reads.rate | round) reads/s, \(.control.writes.rate // 0 | round) TPS, " +
        "\($cpu / (.counters.read_count + .counters.commit_count) | round) us of proxy CPU per request"' <<<"$report"
    done
  done
done
