#!/usr/bin/env bash
# Times mistakes and their reversals in a table of ROWS rows, and compares its checksum with the one from before.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
row_count=${ROWS:-3000000}
large_count=$((row_count / 6))

start_cluster
"$BRANCHLINE" database create shop >/dev/null
run_sql shop 'CREATE TABLE accounts (id int PRIMARY KEY, total bigint, visits int, note text)' \
  "INSERT INTO accounts SELECT id, id, 0, repeat(md5(id::text), 3) FROM generate_series(1, $row_count) id" 'VACUUM accounts'
checksum_query='SELECT count(*), sum(hashtext((id, total, note)::text)) FROM accounts'
checksum=$(run_sql shop "$checksum_query")

# Arguments are a label, the mistake, the flag that selects it, and then further flags of `revert`.
time_reversal() {
  local xid
  TIMEFORMAT="$1: mistake %R s"
  time run_sql shop "SET application_name = '$1'" "$2"
  xid=$("$BRANCHLINE" history shop --limit 1 --json | sed -n 's/ *"xid": \([0-9]*\).*/\1/p')
  TIMEFORMAT="$1: revert %R s"
  time "$BRANCHLINE" revert shop "$3" "$xid" --apply --merge "${@:4}" >/dev/null
  [[ $(run_sql shop "$checksum_query") == "$checksum" ]]
}

exec 2>&1
time_reversal 'update of 10000' 'UPDATE accounts SET total = 0 WHERE id <= 10000' --xid
time_reversal "update of $large_count" "UPDATE accounts SET total = 0 WHERE id <= $large_count" --xid
time_reversal "delete of $large_count" "DELETE FROM accounts WHERE id <= $large_count" --xid
time_reversal "batched update of $large_count" "UPDATE accounts SET total = 0 WHERE id <= $large_count" --xid --batched --jobs 8
time_reversal '10000 updates of 20' "DO \$\$ BEGIN FOR n IN 0..9999 LOOP
  UPDATE accounts SET total = 0 WHERE id BETWEEN 20 * n + 1 AND 20 * n + 20; COMMIT; END LOOP; END \$\$" --run
