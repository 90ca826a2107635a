#!/usr/bin/env bash
# Times COPY, vacuum, scans and index builds on pgbench's largest table: on stock PostgreSQL, with the data cached, and
# with a cache of 1/8 of the data. The three take turns. SCALE=10, the least, is a table of 130 MB.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/stock.sh
source "$(dirname "$0")/stock.sh"
scale=${SCALE:-100}
data_mb=$((scale * 15))

start_cluster "$@"
"$BRANCHLINE" database create cached --cache-size $((data_mb * 4))MB --retention 1s &>/dev/null
"$BRANCHLINE" database create small --cache-size $((data_mb / 8))MB --retention 1s &>/dev/null
start_stock_server cached $((data_mb * 3 / 2))
seq $((scale * 100000)) | awk '{ print $1 "\t" int($1 / 100000) "\t0\t" }' >rows

# Arguments are a label and a URI.
time_bulk_work() {
  local scan="SELECT sum(abalance) FROM accounts"
  psql -Xq "$2" -c "CREATE TABLE accounts (aid int, bid int, abalance int, filler char(84))
    WITH (autovacuum_enabled = off)"
  psql -XqAt "$2" -c '\timing on' -c "COPY accounts FROM '$PWD/rows'" -c "VACUUM accounts" -c "$scan" \
    -c "SET max_parallel_workers_per_gather = 0; $scan" -c "CREATE INDEX ON accounts (aid)" \
    -c "UPDATE accounts SET abalance = 1 WHERE bid % 10 = 0" -c "VACUUM accounts" |
    awk -v label="$1" '/^Time:/ { times = times sprintf("%9d", $2) } END { printf "%-10s%s\n", label, times }'
  psql -Xq "$2" -c "DROP TABLE accounts"
}

printf '%-10s%9s%9s%9s%9s%9s%9s%9s\n' ms copy vacuum parallel serial index update vacuum
for ((round = 0; round < ${ROUNDS:-3}; round++)); do
  time_bulk_work stock "$stock_uri"
  time_bulk_work cached "$(get_compute cached direct_uri)"
  time_bulk_work "1/8 cache" "$(get_compute small direct_uri)"
done
