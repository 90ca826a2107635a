#!/usr/bin/env bash
# Times each unbounded count in a WAL record or a start state, at a usual size and at 10 times that size. For each, it
# prints the time of the SQL, of a restore while the transaction is prepared and of one after its commit, and the
# slowest read of another database meanwhile. CASES selects cases by name. Arguments are those of `cluster up`.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

# The name, the usual count, and the body of a loop over `n`.
cases=(
  "subtransactions|100000|BEGIN INSERT INTO items VALUES (n); IF n % 2 = 1 THEN RAISE 'odd'; END IF; EXCEPTION WHEN raise_exception THEN END"
  "invalidations|10000|EXECUTE format('CREATE FUNCTION f%s() RETURNS int RETURN 1', n)"
  "created-tables|2000|EXECUTE format('CREATE TABLE t%s AS SELECT 1', n)"
  "dropped-tables|2000|EXECUTE format('CREATE TABLE t%s AS SELECT 1; DROP TABLE t%1\$s', n)"
  "multixacts|20000|INSERT INTO items VALUES (n); PERFORM FROM items WHERE id = n FOR KEY SHARE; BEGIN UPDATE items SET id = n WHERE id = n; EXCEPTION WHEN raise_exception THEN END"
  "replication-origins|1000|PERFORM pg_replication_origin_create('o' || n), pg_replication_origin_advance('o' || n, '1/0')"
)

# Prints the milliseconds that the command takes.
time_command() {
  local start_time=${EPOCHREALTIME/./}
  "$@" &>/dev/null || printf 'failed after '
  echo $(((${EPOCHREALTIME/./} - start_time) / 1000))
}

# The table exceeds the cache, so each scan reads from the page servers.
read_other_database() {
  while [[ -e $BRANCHLINE_CLUSTER_DIR/is-reading ]]; do time_command run_sql other "SELECT count(*) FROM items"; done
}

start_cluster "$@"
"$BRANCHLINE" database create other --cache-size 4MB &>/dev/null
run_sql other "CREATE TABLE items AS SELECT repeat('x', 1000) FROM generate_series(1, 8000)"
for case in "${cases[@]}"; do
  IFS='|' read -r name usual_count body <<<"$case"
  [[ ${CASES:-$name} == *$name* ]] || continue
  for count in "$usual_count" $((usual_count * 10)); do
    database=$name-$count
    "$BRANCHLINE" database create "$database" --cache-size 256MB --set max_locks_per_transaction=256 \
      --set max_active_replication_origins=10000 &>/dev/null
    touch "$BRANCHLINE_CLUSTER_DIR/is-reading"
    read_other_database >"$BRANCHLINE_CLUSTER_DIR/read-times" &
    sql_ms=$(time_command run_sql "$database" "CREATE TABLE items (id int PRIMARY KEY)" BEGIN "SET enable_seqscan = off" \
      "DO \$\$ BEGIN FOR n IN 1..$count LOOP $body; END LOOP; END \$\$" "PREPARE TRANSACTION 'large'")
    run_sql "$database" "CREATE TABLE marker ()"
    open_ms=$(time_command "$BRANCHLINE" restore "$database" --at '0s ago' --name open)
    run_sql "$database" "COMMIT PREPARED 'large'"
    committed_ms=$(time_command "$BRANCHLINE" restore "$database" --at '0s ago' --name committed)
    rm "$BRANCHLINE_CLUSTER_DIR/is-reading"
    wait
    echo "$count $name, ms: SQL $sql_ms, restore while open $open_ms, after the commit $committed_ms," \
      "slowest other read $(sort -n "$BRANCHLINE_CLUSTER_DIR/read-times" | tail -1)"
    "$BRANCHLINE" database delete "$database" &>/dev/null
  done
done
