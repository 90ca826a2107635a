#!/usr/bin/env bash
# Times `history` over many notable transactions, with the first shard's caches warm and erased.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
count=${COUNT:-50000}

start_cluster --object-latency s3 --page-servers 1
"$BRANCHLINE" database create shop >/dev/null
"$BRANCHLINE" psql shop -- -Xqc 'CREATE TABLE rare ()' -c 'CREATE TABLE busy ()' \
  -c "DO \$\$ BEGIN FOR n IN 1..$count LOOP ALTER TABLE busy SET (fillfactor = 90); COMMIT; END LOOP; END \$\$"
until_time=$("$BRANCHLINE" psql shop -- -XAtc "SELECT now() - interval '3s'")
"$BRANCHLINE" gc shop >/dev/null

exec 2>&1
for arguments in "--limit=50" "--until=$until_time" "--table=rare"; do
  "$BRANCHLINE" cluster stop-node page-server-1 >/dev/null
  rm -r "$BRANCHLINE_CLUSTER_DIR/nodes/page-server-1"
  "$BRANCHLINE" cluster start-node page-server-1 >/dev/null
  for caches in cold warm; do
    TIMEFORMAT="history ${arguments%%=*}, $caches: %R s"
    time "$BRANCHLINE" history shop "$arguments" >/dev/null
  done
done
