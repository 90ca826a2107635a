#!/usr/bin/env bash
# Times an import and its cutover beside pg_basebackup of the same stock server, whose speed bounds the import's.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
size=${SIZE:-4GB}

start_cluster --object-latency s3
if ((EUID == 0)); then
  runtime_directory=/var/cache/branchline
  as_postgres_user=(setpriv --reuid=65534 --regid=65534 --clear-groups)
else
  runtime_directory=${XDG_CACHE_HOME:-$HOME/.cache}/branchline
  as_postgres_user=()
fi
programs=$(find "${BRANCHLINE_RUNTIME_DIR:-$runtime_directory}" -maxdepth 1 -name 'postgresql-18.6-*' -print -quit)/bin
source_directory=$("${as_postgres_user[@]}" mktemp -d)
run_program() { (cd / && "${as_postgres_user[@]}" "$programs/$1" "${@:2}"); }
trap 'run_program pg_ctl -D "$source_directory" -m immediate stop &>/dev/null; rm -rf "$source_directory"
  "$BRANCHLINE" cluster down --destroy &>/dev/null' EXIT
run_program initdb -D "$source_directory" --username=postgres --auth=trust --no-sync >/dev/null
run_program pg_ctl -D "$source_directory" -l "$source_directory/server.log" start \
  -o "-h '' -k '$source_directory' -c fsync=off" >/dev/null
uri="postgresql:///postgres?user=postgres&host=$source_directory"
"$BRANCHLINE" bench load --uri "$uri" --size "$size" >/dev/null
run_program psql -Xqc CHECKPOINT "$uri"
echo "source: $(run_program psql -XAtc 'SELECT sum(pg_database_size(oid))::int8 >> 20 FROM pg_database' "$uri") MB"

exec 2>&1
for round in 1 2; do
  TIMEFORMAT="pg_basebackup to /dev/null: %R s"
  time run_program pg_basebackup -d "$uri" -D - -Ft -X none -c fast --no-manifest &>/dev/null
  TIMEFORMAT="import: %R s"
  time "$BRANCHLINE" database import "copy-$round" --from "$uri" >/dev/null
  TIMEFORMAT="cutover: %R s"
  time "$BRANCHLINE" database cutover "copy-$round" >/dev/null
  "$BRANCHLINE" database delete "copy-$round" >/dev/null
done
