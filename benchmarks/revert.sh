#!/usr/bin/env bash
# Times mistakes and their reversals in a table of ROWS rows, and compares its checksum with the one from before.
# WRITE_RATE transactions a second update Zipf-distributed rows of it meanwhile. CASES selects the functions `time_NAME`.
# Arguments are those of `cluster up`.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
row_count=${ROWS:-7000000}
large_count=${LARGE_ROWS:-$((row_count / 6))}
write_rate=${WRITE_RATE:-12000}
postgres_directory=$("$BRANCHLINE" --json install-runtime | sed -n 's/.*"postgres": "\(.*\)".*/\1/p')

start_networked_cluster "$@"
"$BRANCHLINE" database create shop --cache-size "${CACHE_SIZE:-4GB}" >/dev/null
run_sql shop 'CREATE TABLE accounts (id int, total bigint, visits int, note text)' 'CREATE TABLE commits (time timestamptz)' \
  "INSERT INTO accounts SELECT id, id, 0, repeat(md5(id::text), 3) FROM generate_series(1, $row_count) id" \
  'ALTER TABLE accounts ADD PRIMARY KEY (id)' 'VACUUM accounts'
checksum_query='SELECT count(*), sum(hashtext((id, total, note)::text)) FROM accounts'
checksum=$(run_sql shop "$checksum_query")

start_writers() {
  ((write_rate > 0)) || return 0
  # A transaction that is 1 s late is skipped, so that no backlog from the mistake's locks reaches the reversal.
  "$postgres_directory/bin/pgbench" -n -M prepared -c 128 -j 4 -R "$write_rate" -L 1000 -T 86400 -f - "$("$BRANCHLINE" uri shop)" <<SQL &
\set id 1 + permute(random_zipfian(1000, 1000 + $row_count, 1.01) * 1000 + random(0, 999), $row_count)
WITH visit AS (UPDATE accounts SET visits = visits + 1 WHERE id = :id) INSERT INTO commits VALUES (now());
SQL
  writer_pid=$!
  # The first measurement must not overlap the logins. `kill` fails if pgbench has ended.
  until [[ $(run_sql shop "SELECT count(*) >= 2 * $write_rate FROM commits") == t ]]; do
    kill -0 "$writer_pid"
    sleep 0.2
  done
}

# Arguments are a label and a command. It also prints the writers' rate during the command.
time_command() {
  local start_time=$EPOCHREALTIME end_time
  "${@:2}" >/dev/null
  end_time=$EPOCHREALTIME
  run_sql shop "SELECT format('%s: %s s, %s TPS', '$1', round($end_time - $start_time, 2), round(count(*) / ($end_time - $start_time)))
    FROM commits WHERE time BETWEEN to_timestamp($start_time) AND to_timestamp($end_time)"
}

# Arguments are a label and a statement. It sets `xid`.
commit_mistake() {
  time_command "$1" run_sql shop "SET application_name = '$1'" "$2"
  xid=$("$BRANCHLINE" history shop --limit 1 --json | sed -n 's/ *"xid": \([0-9]*\).*/\1/p')
}

# Arguments are those of `revert`.
time_reversal() {
  time_command "  revert ${*:3}" "$BRANCHLINE" revert shop --apply --merge "$@"
  [[ $(run_sql shop "$checksum_query") == "$checksum" ]]
}

scattered_update="UPDATE accounts SET total = 0 WHERE id = ANY (ARRAY(SELECT generate_series(1, $row_count, $row_count / 10000)))"
large_update="UPDATE accounts SET total = 0 WHERE id <= $large_count"

time_scattered() {
  commit_mistake 'update of 10000 scattered rows' "$scattered_update"
  time_command '  dry run' "$BRANCHLINE" revert shop --merge --xid "$xid"
  time_reversal --xid "$xid"
}

time_late() {
  commit_mistake 'update of 10000 scattered rows' "$scattered_update"
  run_sql shop 'CREATE TABLE filler (note text) WITH (autovacuum_enabled = off)' "DO \$\$ BEGIN FOR n IN 1..${LATER_MEGABYTES:-4000} LOOP
    INSERT INTO filler SELECT repeat(md5(random()::text), 6) FROM generate_series(1, 4200); COMMIT; END LOOP; END \$\$" 'DROP TABLE filler'
  echo "  after ${LATER_MEGABYTES:-4000} MB of WAL"
  time_reversal --xid "$xid"
}

time_update() {
  commit_mistake "update of $large_count rows" "$large_update"
  time_reversal --xid "$xid"
}

time_delete() {
  commit_mistake "delete of $large_count rows" "DELETE FROM accounts WHERE id <= $large_count"
  time_reversal --xid "$xid"
  time_command '  a plain INSERT of them' run_sql shop 'CREATE TABLE copies (LIKE accounts INCLUDING ALL)' \
    "INSERT INTO copies SELECT * FROM accounts WHERE id <= $large_count" 'DROP TABLE copies'
}

time_batched() {
  commit_mistake "update of $large_count rows" "$large_update"
  time_reversal --xid "$xid" --batched --jobs 8
}

time_script() {
  commit_mistake '10000 updates of 20 rows' "DO \$\$ BEGIN FOR n IN 0..9999 LOOP
    UPDATE accounts SET total = 0 WHERE id BETWEEN 20 * n + 1 AND 20 * n + 20; COMMIT; END LOOP; END \$\$"
  time_reversal --run "$xid"
}

# The dump reads a new branch, as the restore does. Both include the primary key and ANALYZE.
copy_with_pg_dump() {
  local dump_directory=$BRANCHLINE_CLUSTER_DIR/dump
  "$BRANCHLINE" branch create shop/dumped --before-xid "$xid" --replace 2>/dev/null
  "$postgres_directory/bin/pg_dump" -Fd -Z0 -j4 -t archive -f "$dump_directory" "$("$BRANCHLINE" uri shop/dumped)"
  "$postgres_directory/bin/pg_restore" -j4 -d "$("$BRANCHLINE" uri shop)" "$dump_directory"
  run_sql shop 'ANALYZE archive'
  rm -r "$dump_directory"
}

# Arguments are a label and a command that restores the table `archive`.
time_table_copy() {
  time_command "$@"
  [[ $(run_sql shop "${checksum_query/accounts/archive}") == "$checksum" ]]
}

time_table() {
  run_sql shop 'CREATE TABLE archive AS TABLE accounts' 'ALTER TABLE archive ADD PRIMARY KEY (id)' 'VACUUM archive'
  commit_mistake "drop of $row_count rows" 'DROP TABLE archive'
  for ((round = 0; round < ${TABLE_ROUNDS:-1}; round++)); do
    time_table_copy '  table restore' "$BRANCHLINE" table restore shop archive --before-xid "$xid"
    run_sql shop 'DROP TABLE archive'
    time_table_copy '  pg_dump and pg_restore' copy_with_pg_dump
    run_sql shop 'DROP TABLE archive'
  done
}

exec 2>&1
start_writers
for name in ${CASES:-scattered update delete batched script late table}; do
  "time_$name"
done
# It fails if the writers have ended after an error.
((write_rate == 0)) || kill "$writer_pid"
