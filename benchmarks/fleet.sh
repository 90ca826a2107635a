#!/usr/bin/env bash
# Measures `swap --all` over many small databases, each with one client that commits once a second.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
database_count=${DATABASE_COUNT:-300}
results=$BRANCHLINE_CLUSTER_DIR/clients
stop_file=$BRANCHLINE_CLUSTER_DIR/stop

# Commits on one connection to database $1 until the stop file exists, and prints whether every row is there.
run_client() {
  local row_count=0
  {
    echo 'CREATE TABLE rows (number int);'
    until [[ -e $stop_file ]]; do
      echo "INSERT INTO rows VALUES ($((++row_count)));"
      sleep 1
    done
    echo "SELECT CASE count(*) WHEN $row_count THEN 'complete' END FROM rows;"
  } | "$BRANCHLINE" psql "$1" -- --quiet --tuples-only --set ON_ERROR_STOP=1
}

start_cluster --object-latency s3
seq "$database_count" | xargs --max-procs 16 -I{} "$BRANCHLINE" database create db{} --cache-size 64MB &>/dev/null
echo "created $database_count databases after $SECONDS s"
for ((index = 1; index <= database_count; index++)); do
  run_client "db$index" &>>"$results" &
done
sleep 5
"$BRANCHLINE" swap --all 2>&1 | tail -1
touch "$stop_file"
wait
echo "$(grep -c complete "$results") of $database_count clients kept their connection and every row"
grep -ohP ' pause=\K[0-9.]+(?=ms)' "$BRANCHLINE_CLUSTER_DIR"/logs/compute-agent-*.log | sort -n |
  awk '{ ms[NR] = $1 } END { printf "pause: median %.1f ms, worst %.1f ms\n", ms[int((NR + 1) / 2)], ms[NR] }'
