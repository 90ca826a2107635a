#!/usr/bin/env bash
# Reports the median latency of index scans at random keys, with a cache of CACHE_MB for 400 MB of data. Each query runs in
# turns on a direct connection, on one without index prefetch, and on stock PostgreSQL, whose misses the operating
# system's cache serves. Arguments are those of `cluster up`. LINK_DELAY is the round trip, and QUERIES a pattern of labels.
set -euo pipefail
cache_mb=${CACHE_MB:-50}
[[ -v BRANCHLINE_BENCH_BASELINE_URI ]] ||
  exec "${BRANCHLINE:-target/release/branchline}" bench with-stock --stock-set "shared_buffers=${cache_mb}MB" -- bash "$0" "$@"
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/stock.sh
source "$(dirname "$0")/stock.sh"

start_networked_cluster "$@"
"$BRANCHLINE" database create shop --cache-size "${cache_mb}MB" &>/dev/null
add_clients_to_path shop
# The URI's options would override PGOPTIONS.
declare -A uris=([prefetch]=$(get_compute shop direct_uri | cut -d '?' -f 1) [stock]=$BRANCHLINE_BENCH_BASELINE_URI)
uris[no_prefetch]=${uris[prefetch]}
export PGOPTIONS="-c enable_seqscan=off -c enable_bitmapscan=off -c enable_sort=off -c jit=off -c max_parallel_workers_per_gather=0"

# The index of `token` grows by splits, so its leaves are scattered. `time` nearly follows the heap's order. Customers
# with low numbers have the most rows.
load_table() {
  psql -Xq --set=ON_ERROR_STOP=1 "$1" <<'SQL'
CREATE TABLE events (id int, token uuid UNIQUE, time int, customer int, amount numeric, note text);
INSERT INTO events SELECT id, md5(id::text)::uuid, id + hashint4(id) % 2000, 100000 * (hashint4(-id) / 2.0 ^ 31) ^ 2,
  abs(hashint4(3 * id)) % 1000000, repeat(md5((-id)::text), 8) FROM generate_series(1, 1000000) id;
CREATE INDEX ON events (id);
CREATE INDEX ON events (id) WHERE id % 230 = 0;
CREATE INDEX ON events (time);
CREATE INDEX ON events (customer);
CREATE INDEX ON events (amount);
VACUUM (FREEZE, ANALYZE) events;
SQL
}

# Arguments are a URI and a query. A mean would include the catalog reads of the connection's first query.
time_query() {
  local log_prefix=$BRANCHLINE_CLUSTER_DIR/latencies-$BASHPID
  printf '\\set key random(0, 799999)\n%s' "$2" |
    pgbench -n -T "${SECONDS_PER_RUN:-1}" --log --log-prefix "$log_prefix" -f - "$1" >/dev/null
  sort -n -k 3 "$log_prefix".* |
    awk '{ ms[NR] = $3 / 1000 } END { median = ms[int((NR + 1) / 2)]; printf(median < 100 ? "%.3g" : "%d", median) }'
}

# Arguments are a label and a query, in which :key is below 800,000.
report_query() {
  [[ $1 =~ ${QUERIES:-.} ]] || return 0
  local server query=${2//:token/md5(:key || \'\')::uuid}
  local -A figures=() options=([no_prefetch]="-c effective_io_concurrency=0")
  for _ in $(seq "${ROUNDS:-3}"); do
    for server in ${SERVERS:-prefetch no_prefetch stock}; do
      figures[$server]+=${figures[$server]:+, }$(PGOPTIONS="$PGOPTIONS ${options[$server]:-}" time_query "${uris[$server]}" "$query")
    done
  done
  cmp <(psql -XAt "${uris[prefetch]}" -c "${query//:key/400000}") <(psql -XAt "${uris[stock]}" -c "${query//:key/400000}")
  echo "|$1|${figures[prefetch]:-}|${figures[no_prefetch]:-}|${figures[stock]:-}|"
}

# Arguments are a label and the clauses after FROM.
report_scan() {
  report_query "$1" "SELECT sum(hashtext(note)) FROM (SELECT note FROM events $2)"
}

load_table "${uris[stock]}" &
load_table "${uris[prefetch]}"
wait $!
# Page servers flush and merge the load meanwhile.
sleep 20
printf '|Query, ms|Branchline|Without index prefetch|Stock|\n|---|---|---|---|\n'
report_scan "Cached range, 10,000 rows" "WHERE id <= 10000"
report_scan "Point read" "WHERE id = :key"
for limit in 1 3 10 100 1000; do
  report_scan "Random order, LIMIT $limit" "WHERE token > :token ORDER BY token LIMIT $limit"
done
report_scan "Descending, LIMIT 100" "WHERE id < :key ORDER BY id DESC LIMIT 100"
report_scan "Descending over every tenth page, LIMIT 100" "WHERE id < :key AND id % 230 = 0 ORDER BY id DESC LIMIT 100"
report_scan "Ascending, 20,000 rows" "WHERE id BETWEEN :key AND :key + 19999 ORDER BY id"
report_scan "Descending, 20,000 rows" "WHERE id BETWEEN :key AND :key + 19999 ORDER BY id DESC"
report_scan "Nearly ascending, 20,000 rows" "WHERE time BETWEEN :key AND :key + 19999 ORDER BY time"
report_scan "Range of a numeric column, 1,000 rows" "WHERE amount BETWEEN :key AND :key + 999"
report_scan "List of 100 keys" "WHERE token = ANY (ARRAY(SELECT md5(id::text)::uuid FROM generate_series(:key + 1, :key + 100000, 1000) id))"
report_scan "Nested loop over 50 customers" "JOIN generate_series(0, 49) number ON customer = (:key + number * 1999) % 100000"
report_query "Index-only, 100,000 rows" "SELECT count(*) FROM (SELECT FROM events WHERE token > :token ORDER BY token LIMIT 100000)"
