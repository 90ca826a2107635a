#!/usr/bin/env bash
# Times what carrying logins and sequences over adds to a restore, and how long a move of `writes` holds its clients.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

start_cluster "$@"
"$BRANCHLINE" database create shop --cache-size 256MB >/dev/null
run_sql shop "CREATE TABLE orders (id bigserial)" "DO \$\$ BEGIN FOR n IN 1..200 LOOP
  EXECUTE format('CREATE ROLE app_%1\$s LOGIN; CREATE SEQUENCE ids_%1\$s', n); END LOOP; END \$\$"
target=--at-lsn=$(run_sql shop "SELECT pg_current_wal_flush_lsn()")
run_sql shop "ALTER ROLE app_1 PASSWORD 'new'"

# Arguments are a label, and then those of `restore`.
time_restore() {
  TIMEFORMAT="restore, $1: %R s"
  time "$BRANCHLINE" restore shop --route reads "${@:2}" >/dev/null
}

exec 2>&1
for _ in {1..7}; do
  time_restore "logins restored" "$target" --restore-logins
  time_restore "logins unchanged" --at-lsn="$(run_sql shop "SELECT pg_current_wal_flush_lsn()")"
  time_restore "one password changed" "$target"
done
for _ in {1..3}; do
  node=$("$BRANCHLINE" branch show shop --json | sed -n 's/.*"node": "\(.*\)".*/\1/p')
  pid=$(get_node_pid "$node")
  kill -STOP "$pid"
  time_restore "source's agent hung" "$target" || echo "the restore failed"
  kill -CONT "$pid"
  sleep 5
done

stop_file=$BRANCHLINE_CLUSTER_DIR/stop
for round in {1..5}; do
  "$BRANCHLINE" restore shop --at now --name "next-$round" >/dev/null
  rm -f "$stop_file"
  until [[ -e $stop_file ]]; do
    echo "INSERT INTO orders DEFAULT VALUES RETURNING extract(epoch FROM clock_timestamp());"
  done | "$BRANCHLINE" psql shop --endpoint writes -- -XqAt |
    awk 'NR > 1 && $1 - last > gap { gap = $1 - last } { last = $1 } END { printf "writes held: %.3f s\n", gap }' &
  sleep 1
  "$BRANCHLINE" endpoint set shop writes --branch "next-$round" >/dev/null
  touch "$stop_file"
  wait
done
