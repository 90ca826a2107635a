#!/usr/bin/env bash
# Measures a page server's memory while BACKENDS backends read from it, and the latency of one backend's reads before
# that. Arguments are those of `cluster up`.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/stock.sh
source "$(dirname "$0")/stock.sh"
backend_count=${BACKENDS:-2000}

print_page_server_status() {
  grep -E '^(VmHWM|VmRSS|Threads):' "/proc/$(get_node_pid page-server-1)/status" | xargs echo "$1:"
}

ulimit -n "$(ulimit -Hn)"
start_cluster --page-servers 1 "$@"
"$BRANCHLINE" database create shop --cache-size 128MB --set max_connections=$((backend_count + 20)) \
  --set max_parallel_workers_per_gather=0 &>/dev/null
add_clients_to_path shop
uri=$(get_compute shop direct_uri)
pgbench -i -q -s 30 "$uri" &>/dev/null
pgbench -n -S -M prepared -T 3 --log --log-prefix "$BRANCHLINE_CLUSTER_DIR/latency" "$uri" >/dev/null
cut -d ' ' -f 3 "$BRANCHLINE_CLUSTER_DIR"/latency.* | sort -n |
  awk '{ us[NR] = $1 } END { printf "one backend: p50 %d us\n", us[int(NR / 2)] }'
print_page_server_status before
# Each transaction scans 100 pages.
printf '%s\n' '\set block random(0, 49000)' \
  "SELECT count(*) FROM pgbench_accounts WHERE ctid BETWEEN format('(%s,0)', :block)::tid AND format('(%s,0)', :block + 100)::tid;" \
  '\sleep 2 s' >"$BRANCHLINE_CLUSTER_DIR/scan.sql"
pgbench -n -c "$backend_count" -j 8 -T 25 -f "$BRANCHLINE_CLUSTER_DIR/scan.sql" "$uri" | grep -E '^(tps|latency)' &
sleep 22
print_page_server_status "$backend_count backends"
wait
