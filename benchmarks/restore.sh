#!/usr/bin/env bash
# Measures restores and failovers under WRITE_RATE write transactions per second. CASES selects among:
#
#   restore           the time to full speed, once for each of WARMING_WAITS
#   lost-page-server  the same, just after a page server is killed
#   cold-restore      the same, to a target before the run's writes, after the page servers have lost their caches
#   failover          each second's writes after the primary's host is killed
#   latencies         the time to resolve a target to an LSN, and the first read of a hot page
#
# READ_SIZE limits the reads to part of the data, and P99_ALLOWANCE is that option of `bench run`. Otherwise
# SIZE is also the size of the hot set, if it fits in three quarters of CACHE_SIZE. LINK_DELAY and LINK_BANDWIDTH emulate a
# network, by default with round trips of 0.5 ms; LINK_DELAY=none leaves out the emulator.
# SCALED_SIZE=300GB slows the link until SIZE takes as long as that hot set does at LINK_BANDWIDTH, which is then
# 400MB by default. Arguments are those of `cluster up`: with `--set page_server.disk_cache_mb=256`, the target's layers
# are only in the object store.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
logs=$BRANCHLINE_CLUSTER_DIR/logs
size=${SIZE:-4GB}
write_rate=${WRITE_RATE:-12000}
read_rate=${READ_RATE:-3000}
# Covers the warming and 10 s at full speed.
recovery_seconds=20
link_arguments=(--link-delay "${LINK_DELAY:-500us}")
[[ ${LINK_DELAY:-} != none ]] || link_arguments=()

parse_megabytes() {
  numfmt --from=iec --to-unit=Mi "${1%B}"
}

if [[ -n ${LINK_BANDWIDTH:-}${SCALED_SIZE:-} ]]; then
  size_mb=$(parse_megabytes "$size")
  scaled_mb=$(parse_megabytes "${SCALED_SIZE:-$size}")
  bandwidth_mb=$(parse_megabytes "${LINK_BANDWIDTH:-400MB}")
  if ((bandwidth_mb * size_mb < scaled_mb)); then
    echo "SIZE=$size needs a link below the minimum of 1MB; raise SIZE" >&2
    exit 2
  fi
  link_arguments+=(--link-bandwidth "$((1024 * bandwidth_mb * size_mb / scaled_mb))kB")
  # The traffic keeps its share of the link.
  write_rate=$(((write_rate * size_mb + scaled_mb - 1) / scaled_mb))
  read_rate=$(((read_rate * size_mb + scaled_mb - 1) / scaled_mb))
  recovery_seconds=$((recovery_seconds + scaled_mb / bandwidth_mb))
fi

# Arguments are a command, and then those of `bench run`.
measure_event() {
  run_orders shop --duration 20s --duration-after-event "${DURATION:-${recovery_seconds}s}" --write-rate "$write_rate" \
    ${WRITERS:+--writers "$WRITERS"} \
    --event "$1" "${@:2}" | grep -E 'control|event +(reads|writes)|took|full speed|errors' | sed -E 's/ \(.*//'
  grep -h 'warmed the page cache' "$logs"/compute-agent-*.log | sort | tail -1 | grep -o 'warmed the.*' || true
}

# Arguments are a command that runs first, and further arguments of `restore`.
time_full_speed() {
  local name=restored-$RANDOM
  measure_event "$1; $BRANCHLINE restore shop --at '${target_time:-5s ago}' --name $name --route reads ${*:2} >/dev/null 2>&1" \
    --readers "${READERS:-32}" --read-rate "$read_rate" ${READ_SIZE:+--read-size "$READ_SIZE"} \
    ${P99_ALLOWANCE:+--p99-allowance "$P99_ALLOWANCE"}
  "$BRANCHLINE" endpoint set shop reads --branch main &>/dev/null
  "$BRANCHLINE" branch delete "shop/$name" &>/dev/null
}

time_failover() {
  local agent timeline=$BRANCHLINE_CLUSTER_DIR/timeline.csv
  agent=$("$BRANCHLINE" branch show shop | grep -om 1 'compute-agent-[0-9]*')
  measure_event "kill -KILL $(get_node_pid "$agent")" --timeline-file "$timeline"
  awk -F '[T:Z,]' -v rate="$write_rate" 'NR > 1 {
      if (NR == 2) first = ($2 * 60 + $3) * 60 + $4
      times[NR] = (($2 * 60 + $3) * 60 + $4 - first + 86400) % 86400
      counts[NR] = $6
      if (times[NR] - times[NR - 1] > pause) { pause = times[NR] - times[NR - 1]; pause_start = times[NR - 1] }
    } END {
      for (row = 2; row <= NR; row++) if (times[row] > pause_start) sums[last = int(times[row] - pause_start)] += counts[row]
      printf "percent of the offered writes in each second:"
      for (second = 0; second < last; second++) printf " %d", 100 * sums[second] / rate
      print ""
    }' "$timeline"
  "$BRANCHLINE" cluster start-node "$agent" &>/dev/null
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

start_cluster --tls --object-latency s3 ${link_arguments:+--link-delay 0s} "$@"
load_database shop "$size" --cache-size "${CACHE_SIZE:-6GB}"
if [[ -n ${READ_SIZE:-} ]]; then
  # The cache holds the end of the load until the readers' pages have replaced it.
  run_orders shop --no-verify --writers 0 --readers 64 --read-size "$READ_SIZE" \
    --duration "$(($(parse_megabytes "$READ_SIZE") / 100 + 1))s" >/dev/null
fi
((${#link_arguments[@]} == 0)) || { settle_storage shop && start_cluster "${link_arguments[@]}"; }
for case_name in ${CASES:-restore lost-page-server failover latencies}; do
  echo "== $case_name"
  case $case_name in
    restore)
      for wait in ${WARMING_WAITS:-default}; do
        echo "warming wait: $wait"
        if [[ $wait == default ]]; then time_full_speed true; else time_full_speed true --max-warming-wait "$wait"; fi
      done
      ;;
    lost-page-server)
      time_full_speed "kill -KILL $(get_node_pid page-server-2)"
      "$BRANCHLINE" cluster start-node page-server-2 &>/dev/null
      ;;
    cold-restore)
      old_time=$(date --utc +%FT%T.%6NZ)
      settle_storage shop
      clear_page_server_caches shop
      target_time=$old_time recovery_seconds=$((recovery_seconds + 55)) time_full_speed true
      ;;
    failover) time_failover ;;
    latencies)
      run_orders shop --duration 35s --write-rate "$write_rate" >/dev/null &
      time_resolutions
      time_hot_pages
      wait $!
      ;;
    *)
      echo "CASES has the unknown case $case_name" >&2
      exit 2
      ;;
  esac
done
