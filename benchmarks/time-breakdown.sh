#!/usr/bin/env bash
# Shows where the time of a restore and of a swap goes, at WRITE_RATE write transactions per second. The readers' hot set is
# READ_SIZE of a database of SIZE. It needs the packages in reproductions/requirements.txt.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
script=$(realpath "$(dirname "$0")/time_breakdown.py")
read_size=${READ_SIZE:-4GB}

# Arguments are the command's arguments, and the time for which the load continues after it.
measure_event() {
  echo "== $1"
  run_orders shop --duration 5s --duration-after-event "$2" --write-rate "${WRITE_RATE:-12000}" --no-verify \
    --readers 32 --read-rate "${READ_RATE:-3000}" --read-size "$read_size" \
    --event "touch $BRANCHLINE_CLUSTER_DIR/event; $BRANCHLINE $1 >/dev/null 2>&1" | python3 "$script"
}

start_networked_cluster --object-latency s3 --page-servers 6 --set page_server.disk_cache_mb=2048 "$@"
load_database shop "${SIZE:-8GB}" --cache-size "${CACHE_SIZE:-6GB}"
run_orders shop --no-verify --writers 0 --readers 64 --read-size "$read_size" --duration 15s >/dev/null
settle_storage shop
for round in $(seq "${ROUND_COUNT:-3}"); do
  measure_event "restore shop --at '5s ago' --name restored-$round --route reads" "${DURATION:-20s}"
  "$BRANCHLINE" endpoint set shop reads --branch main &>/dev/null
  "$BRANCHLINE" branch delete "shop/restored-$round" &>/dev/null
  measure_event "swap shop" 3s
done
