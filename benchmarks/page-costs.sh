#!/usr/bin/env bash
# Compares the cost of a page between the Branchline programs in the arguments, with TLS and LINK_DELAY on every link.
# Each has its own cluster, they alternate for ROUNDS rounds, and every answer is checked. CASES selects among:
#
#   misses   random reads and a scan, with a cache of 32 MB
#   hits     the same from the page cache, and on stock PostgreSQL from the kernel's, with the same shared buffers
#   cold     a scan and random reads with a cache of 32 MB, each after the page servers have lost their caches
#   restore  each second's reads of skewed keys on a restored branch, whose warming competes with READERS clients
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/stock.sh
source "$(dirname "$0")/stock.sh"
mapfile -t programs < <(realpath "${@:-$BRANCHLINE}")
setup_file=$(realpath "$(dirname "$0")/workloads/page-reads.sql")
size_mb=${SIZE_MB:-400}
parent_directory=$BRANCHLINE_CLUSTER_DIR
chmod 711 "$parent_directory"

# The arguments are a command, which runs once for each program.
run_on_clusters() {
  local index
  for index in "${!programs[@]}"; do
    BRANCHLINE=${programs[index]} BRANCHLINE_CLUSTER_DIR=$parent_directory/$index label="program $((index + 1))"
    "$@"
  done
}

destroy_cluster() {
  "$BRANCHLINE" cluster down --destroy &>/dev/null || true
}

# The argument is a branch. It fails if no server runs, because clients would take an empty URI for their default server.
get_direct_uri() {
  get_compute "$1" direct_uri | grep '^postgres'
}

# The argument is a URI.
load_table() {
  psql -Xq --set=ON_ERROR_STOP=1 --set=page_count=$((size_mb * 128)) --file "$setup_file" "$1"
}

prepare_cluster() {
  start_networked_cluster --object-latency s3
  "$BRANCHLINE" database create shop --cache-size 32MB --set max_connections=400 &>/dev/null
  add_clients_to_path shop
  uri=$(get_direct_uri shop)
  load_table "$uri"
  "$BRANCHLINE" gc shop &>/dev/null
}

# The argument is the size in MB.
resize_cache() {
  "$BRANCHLINE" database update shop --cache-size "$1MB" &>/dev/null
  "$BRANCHLINE" swap shop &>/dev/null
  run_sql shop "SELECT scan_pages()" "SELECT measure_reads('read_skewed_keys', now(), '4s')" >/dev/null
}

# Arguments are a URI, a function of page-reads.sql and the client count. It prints the sums of measure_reads.
run_clients() {
  local client start_time
  start_time=$(date --utc --date "$(($3 / 40)) seconds" +%FT%T.%6NZ)
  for ((client = 0; client < $3; client++)); do
    psql -XqAt -F ' ' -c "SELECT * FROM measure_reads('$2', '$start_time', '${SECONDS_PER_RUN:-3}s')" "$1" &
  done | awk -v client_count="$3" '{ reads += $1; cpu += $2; elapsed += $3 }
    END { if (NR != client_count) exit 1; print reads, cpu, elapsed }'
}

# Arguments are the function, the client count, and a URI if the server is not the cluster's.
report_costs() {
  local pids ticks sums
  uri=${3:-$(get_direct_uri shop)}
  mapfile -t pids < <("$BRANCHLINE" cluster status --json | jq '.nodes[] | select(.role == "page-server").pid')
  ticks=$(sum_cpu_ticks "${pids[@]}")
  sums=$(run_clients "$uri" "$1" "$2")
  awk -v label="$1, $2 clients, $label" -v micros=$((($(sum_cpu_ticks "${pids[@]}") - ticks) * 1000000 / $(getconf CLK_TCK))) '{
    printf "%s: us per read: %.1f elapsed, %.1f in the backend, %.1f in page servers\n", label, $3 / $1, $2 / $1, micros / $1 }' <<<"$sums"
}

# The times include the first reads of the layers' indexes.
time_cold_reads() {
  local function_name
  for function_name in scan_pages read_random_pages; do
    clear_page_server_caches shop
    run_sql shop "SELECT format('cold $function_name, $label: %s us per read, %s MB/s', elapsed_microseconds / read_count,
      round(8192.0 * read_count / elapsed_microseconds, 1)) FROM measure_reads('$function_name', now(), '100ms')"
  done
}

time_restore() {
  "$BRANCHLINE" restore shop --at '1s ago' --name restored &>/dev/null
  uri=$(get_direct_uri shop/restored)
  echo "$label: reads per second: $(pgbench -n -c "${READERS:-48}" -j 2 -T 6 -P 1 -f <(echo 'SELECT read_skewed_keys()') \
    "$uri" 2>&1 | awk '/^progress/ { printf "%d ", $4 * 20 } /error/')"
  grep -h 'warmed the page cache' "$BRANCHLINE_CLUSTER_DIR"/logs/compute-agent-*.log | sort | tail -1 | grep -o 'warmed the.*'
  "$BRANCHLINE" branch delete shop/restored &>/dev/null
}

trap 'run_on_clusters destroy_cluster; rmdir "$parent_directory"' EXIT
run_on_clusters prepare_cluster
start_stock_server shop $((size_mb / 2))
trap 'stop_servers; run_on_clusters destroy_cluster; rmdir "$parent_directory"' EXIT
load_table "$stock_uri"
for case_name in ${CASES:-misses cold hits restore}; do
  [[ $case_name == misses || $case_name == cold ]] && cache_mb=32 || cache_mb=$((size_mb * 2))
  run_on_clusters resize_cache "$cache_mb"
  for _ in $(seq "${ROUNDS:-3}"); do
    case $case_name in
      misses)
        for client_count in ${CLIENT_COUNTS:-1 16}; do run_on_clusters report_costs read_random_pages "$client_count"; done
        run_on_clusters report_costs scan_pages 1
        ;;
      hits)
        for function_name in read_random_pages scan_pages; do
          run_on_clusters report_costs "$function_name" 1
          label=stock report_costs "$function_name" 1 "$stock_uri"
        done
        ;;
      cold) run_on_clusters time_cold_reads ;;
      restore) run_on_clusters time_restore ;;
      *) echo "CASES has the unknown case $case_name" >&2 && exit 2 ;;
    esac
  done
done
