#!/usr/bin/env bash
# Measures how page throughput grows with the page servers of a deployed cluster, which should have no other database.
# Run it with the variables of docs/deployment.md. A database with N shards uses N page servers, so the counts alternate.
# Machines differ, so the default measures four single servers. The compute hosts must be able to receive more than
# all page servers can send.
set -euo pipefail

branchline=${BRANCHLINE:-branchline}
read -ra server_counts <<<"${SERVER_COUNTS:-1 1 1 1 4 8}"
clients_per_host=${CLIENTS_PER_HOST:-6}
mapfile -t agents < <("$branchline" node list | awk '$2 == "compute-agent" { print $1 }')

# Arguments are a branch and a query.
run_sql() {
  "$branchline" psql "$1" -- -qAtX -v ON_ERROR_STOP=1 -c "$2"
}

# The table has 2 GB of incompressible rows, 8 in each page, and is 32 times the size of a server's cache.
setup_sql=$(
  cat <<'SQL'
CREATE TABLE scanned AS SELECT id,
    (SELECT string_agg(sha512(int8send(id * 15 + part)), '') FROM generate_series(0, 14) AS part) AS payload
  FROM generate_series(0, 8 * 262144 - 1::bigint) AS id;
CREATE FUNCTION measure_page_rate(duration interval) RETURNS float LANGUAGE plpgsql AS $$
DECLARE
  range_pages CONSTANT bigint = 4096;
  start_time timestamptz = clock_timestamp();
  page_count bigint = 0;
  first_page bigint;
  id_sum bigint;
BEGIN
  WHILE clock_timestamp() < start_time + duration LOOP
    first_page = random(0, 262144 - range_pages);
    SELECT sum(id - 8 * first_page) INTO id_sum FROM scanned
      WHERE ctid >= format('(%s,0)', first_page)::tid AND ctid < format('(%s,0)', first_page + range_pages)::tid;
    ASSERT id_sum = 4 * range_pages * (8 * range_pages - 1), format('id_sum=%s at page %s', id_sum, first_page);
    page_count = page_count + range_pages;
  END LOOP;
  RETURN page_count / extract(epoch FROM clock_timestamp() - start_time);
END $$
SQL
)

# Arguments are an index of server_counts and a duration. Each compute host runs one branch.
measure_rate() {
  local agent client
  for agent in "${agents[@]}"; do
    for ((client = 0; client < clients_per_host; client++)); do
      run_sql "pages-$1/$agent" "SELECT measure_page_rate('$2')" &
    done
  done | awk -v name="pages-$1" -v servers="${server_counts[$1]}" -v clients=$((${#agents[@]} * clients_per_host)) '{ rate += $1 } END {
    if (NR != clients) exit 1
    printf "%s, %d page servers: %.0f pages/s, %.0f MB/s\n", name, servers, rate, rate * 8192 / 1e6 }'
}

# The argument is an index of server_counts.
prepare_database() {
  local agent
  run_sql "pages-$1" "$setup_sql"
  run_sql "pages-$1" 'VACUUM FREEZE scanned'
  for agent in "${agents[@]}"; do
    "$branchline" branch create "pages-$1/$agent" >/dev/null
    run_sql "pages-$1/$agent" 'SELECT' >/dev/null
    "$branchline" swap "pages-$1/$agent" --to "$agent" >/dev/null
  done
  measure_rate "$1" 10s >/dev/null
}

pids=()
for index in "${!server_counts[@]}"; do
  "$branchline" database create "pages-$index" --shards "${server_counts[index]}" --cache-size 64MB >/dev/null
  prepare_database "$index" &
  pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid"; done
for ((round = 0; round < 3; round++)); do
  for index in "${!server_counts[@]}"; do measure_rate "$index" "${DURATION:-6s}"; done
done
for index in "${!server_counts[@]}"; do "$branchline" database delete "pages-$index" &>/dev/null; done
