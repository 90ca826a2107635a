#!/usr/bin/env bash
# Measures restores while the parent takes 12,000 write transactions per second: the time to full speed, the time to
# resolve a target to an LSN, and the first read of a hot page. SIZE is also the size of the hot set, if it fits in three
# quarters of CACHE_SIZE. Arguments are those of `cluster up`: with `--set page_server.disk_cache_mb=256`, the target's
# layers are only in the object store.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
logs=$BRANCHLINE_CLUSTER_DIR/logs

# Arguments are the restore's name and further arguments of `restore`.
time_full_speed() {
  local restore="$BRANCHLINE restore shop --at '5s ago' --name $1 --route reads ${*:2} >/dev/null 2>&1"
  run_orders shop --duration "${DURATION:-8s}" --readers 8 --event "$restore" |
    grep -E 'control|event +writes|took|full speed|errors' | sed -E 's/, longest pause [0-9.]+ ms| \(.*//g'
  grep -h 'warmed the page cache' "$logs"/compute-agent-*.log | sort | tail -1 | grep -o 'warmed the.*' || true
  "$BRANCHLINE" endpoint set shop reads --branch main &>/dev/null
  "$BRANCHLINE" branch delete "shop/$1" &>/dev/null
}

# Creates a branch at time $1, and prints the milliseconds in which the controller resolved that time.
time_resolution() {
  "$BRANCHLINE" branch create "shop/at-$EPOCHSECONDS-$RANDOM" --at "$1" &>/dev/null
  grep -ohP 'resolution_ms=\K[0-9]+\.?[0-9]?' "$logs"/controller-1.log | tail -1
}

# The first target's WAL is on the log servers, and the others' in the archive. A restart empties the controller's cache.
time_resolutions() {
  local time recent=() cold=() cached=()
  sleep 20
  for _ in 1 2 3 4 5; do
    recent+=("$(time_resolution '1s ago')")
    time=$(date --utc --date '18 seconds ago' +%FT%T.%6NZ)
    "$BRANCHLINE" cluster stop-node controller-1 &>/dev/null
    "$BRANCHLINE" cluster start-node controller-1 &>/dev/null
    cold+=("$(time_resolution "$time")")
    cached+=("$(time_resolution "$time")")
  done
  echo "time to LSN, ms: 1 s ago ${recent[*]}; 18 s ago, cold ${cold[*]}; again ${cached[*]}"
}

# Times one read of each of the 200 most updated pages, first from a new server's cache and then from the page servers.
time_hot_pages() {
  local blocks read_pages
  blocks=$(run_sql shop "SELECT array_agg(DISTINCT (ctid::text::point)[0])
    FROM (SELECT ctid FROM stock ORDER BY shipped_quantity DESC LIMIT 200) AS items")
  read_pages="SELECT round(percentile_disc(0.5) WITHIN GROUP (ORDER BY ms), 3) || ' ms median, '
    || round(percentile_disc(0.99) WITHIN GROUP (ORDER BY ms), 3) || ' ms p99'
    FROM unnest('$blocks'::int[]) AS block, time_read(block) AS ms"
  "$BRANCHLINE" restore shop --at '1s ago' --name hot --max-warming-wait 60s &>/dev/null
  run_sql shop/hot "CREATE EXTENSION pg_prewarm" "CREATE FUNCTION time_read(block int) RETURNS numeric AS \$\$
    DECLARE start_time timestamptz := clock_timestamp(); BEGIN PERFORM pg_prewarm('stock', 'read', 'main', block, block);
    RETURN 1000 * extract(epoch FROM clock_timestamp() - start_time); END \$\$ LANGUAGE plpgsql"
  echo "first read of a hot page: warmed $(run_sql shop/hot "$read_pages");" \
    "from a page server $(run_sql shop/hot "SET branchline.run_task = evict_pages" "$read_pages")"
  "$BRANCHLINE" branch delete shop/hot &>/dev/null
}

start_cluster --object-latency s3 "$@"
load_database shop "${SIZE:-4GB}" --cache-size "${CACHE_SIZE:-6GB}"
for wait in ${WARMING_WAITS:-default}; do
  echo "== warming wait: $wait"
  if [[ $wait == default ]]; then
    time_full_speed "restored-$RANDOM"
  else
    time_full_speed "restored-$RANDOM" --max-warming-wait "$wait"
  fi
done
if [[ -z ${FULL_SPEED_ONLY:-} ]]; then
  run_orders shop --duration 35s >/dev/null &
  time_resolutions
  time_hot_pages
  wait $!
fi
