#!/usr/bin/env bash
# Compares gateways of several thread counts with PgBouncer in session mode, which has one thread, and with direct
# connections, all in front of one compute.
# PGBOUNCER selects that program, which Debian's pgbouncer package provides.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
shopt -s extglob
duration=${DURATION:-4s}
pgbouncer_port=${BASE_PORT:-26432}

start_cluster --object-latency s3
load_database shop 500MB
declare -A uris pids
gateway_uri=$("$BRANCHLINE" uri shop --endpoint writes)
uris[direct]=$("$BRANCHLINE" --json branch show shop | jq -r .compute.direct_uri)

[[ ${uris[direct]} =~ ://([^:]+):([^@]+)@([^:]+):([0-9]+) ]]
read -r _ user password host port <<<"${BASH_REMATCH[*]}"
uris[pgbouncer]="postgresql://$user:$password@127.0.0.1:$pgbouncer_port/postgres"
pgbouncer_directory=$(mktemp -d)
trap 'jobs -p | xargs kill; rm -r "$pgbouncer_directory"; "$BRANCHLINE" cluster down --destroy &>/dev/null' EXIT
echo "\"$user\" \"$password\"" >"$pgbouncer_directory/users"
cat >"$pgbouncer_directory/config" <<END
[databases]
postgres = host=$host port=$port
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = $pgbouncer_port
unix_socket_dir =
auth_type = scram-sha-256
auth_file = $pgbouncer_directory/users
default_pool_size = 200
max_client_conn = 250
END
if ((EUID == 0)); then
  echo "user = nobody" >>"$pgbouncer_directory/config"
  chown -R nobody "$pgbouncer_directory"
fi
"${PGBOUNCER:-/usr/sbin/pgbouncer}" --quiet "$pgbouncer_directory/config" &
pids[pgbouncer]=$!

paths=(direct pgbouncer)
for thread_count in ${THREAD_COUNTS:-1 4 8 16}; do
  name=gateway-threads-$thread_count port=$((pgbouncer_port + 2 * ${#paths[@]}))
  "$BRANCHLINE" serve gateway --name "$name" --config "$BRANCHLINE_CLUSTER_DIR/branchline.toml" \
    --data-directory "$BRANCHLINE_CLUSTER_DIR/$name" --forwarding-threads "$thread_count" \
    --data-port $port --control-port $((port + 1)) &>/dev/null &
  pids[$name]=$!
  uris[$name]=${gateway_uri/:+([0-9])\//:$port/}
  paths+=("$name")
done

# Prints the user and system time of the process in front of path $1, in microseconds.
read_cpu_time() {
  [[ $1 == direct ]] && echo 0 && return
  awk -v rate="$(getconf CLK_TCK)" '{ printf "%d", ($14 + $15) * 1e6 / rate }' "/proc/${pids[$1]}/stat"
}

# Arguments are a label, and then those of `bench run`.
compare_paths() {
  local path start_time report
  echo "== $1"
  for path in "${paths[@]}"; do
    start_time=$(read_cpu_time "$path")
    report=$(BRANCHLINE_BENCH_URI=${uris[$path]} "$BRANCHLINE" --json bench run --warmup 1s --duration "$duration" \
      --no-verify "${@:2}")
    jq -r --arg path "$path" --argjson cpu $(($(read_cpu_time "$path") - start_time)) '.runs[0]
      | (.control.writes // .control.reads) as $summary | (.counters.commit_count + .counters.read_count) as $count
      | "\($path): \($summary.rate | round)/s, p50 \($summary.p50_ms * 1000 | round) us, p99 \($summary.p99_ms * 1000
      | round) us, proxy CPU \($cpu / $count * 10 | round / 10) us each"' <<<"$report"
  done
}

compare_paths "pipelined writes, 12,000 offered" --write-rate 12000
compare_paths "statement writes, closed loop" --write-rate 0 --mode statement
compare_paths "pipelined writes, closed loop" --write-rate 0 --writers 200
