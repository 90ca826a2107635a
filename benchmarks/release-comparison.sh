#!/usr/bin/env bash
# Prints a short summary for comparing two builds, in under three minutes: a swap with 1,000 connections, TLS and 2 ms links;
# then, on a cluster without those, peak TPS, and three swaps, a restore and an object-store outage at 12,000 TPS.
# A failed step prints its exit status, and the next step runs.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
set +e
write_rate=${WRITE_RATE:-12000}
connection_count=${CONNECTION_COUNT:-1000}
delayed_directory=$(mktemp -d)
trap '"$BRANCHLINE" cluster down --destroy --cluster-dir "$delayed_directory" &>/dev/null
  "$BRANCHLINE" cluster down --destroy &>/dev/null
  rm -rf "$delayed_directory" "$BRANCHLINE_CLUSTER_DIR"' EXIT
export -f run_orders

# Arguments are a label, a timeout in seconds, and then those of `bench run`. Latencies and gaps are printed in ms.
run_step() {
  local report start_time timeline_path=$BRANCHLINE_CLUSTER_DIR/$1.csv
  echo "# $1, at $SECONDS s"
  report=$(timeout "$2" bash -c 'run_orders shop --no-verify "$@"' - --timeline-file "$timeline_path" "${@:3}" 2>&1) ||
    echo "exit status $?"
  sed -E '/^target|^  after|control reads/d; s/ \([^)]*queueing\)|, afterwards.*|0 orders verified, //; s/the event.* and //
    s/ after its start.*//; s/worst second/worst/; s/longest pause/gap/; s/ ms|,//g; s/ +/ /g; s/^ //' <<<"$report"
  start_time=$(grep -oP 'started at \K\S+' <<<"$report") &&
    awk -F, -v start="$start_time" 'NR > 1 && $1 >= start && $4 > max { max = $4 }
      END { printf "longest transaction %.0f\n", max / 1000 }' "$timeline_path"
}

start_delayed_cluster() {
  start_cluster --tls --link-delay 2ms && load_database shop 20MB --set max_connections=$((connection_count + 100))
}

BRANCHLINE_CLUSTER_DIR=$delayed_directory start_delayed_cluster &
start_cluster --object-latency s3 && load_database shop "${SIZE:-1GB}"
wait
swap_command="$BRANCHLINE swap shop >/dev/null 2>&1"

relay_pid=$(jq .pid "$delayed_directory/run/relay.json")
first_ticks=$(sum_cpu_ticks "$relay_pid")
BRANCHLINE_CLUSTER_DIR=$delayed_directory run_step connections 50 --writers "$connection_count" \
  --write-rate $((write_rate / 6)) --warmup 3s --duration 3s --duration-after-event 4s --event "$swap_command"
echo "relay CPU: $((($(sum_cpu_ticks "$relay_pid") - first_ticks) * 1000 / $(getconf CLK_TCK))) ms until $SECONDS s"
"$BRANCHLINE" cluster down --destroy --cluster-dir "$delayed_directory" &>/dev/null

run_step peak 20 --writers 128 --write-rate 0 --warmup 3s --duration 8s
run_step swaps 40 --writers 200 --write-rate "$write_rate" --warmup 2s --duration 4s --duration-after-event 3s \
  --event "$swap_command" --event-count 3 --event-gap 3s
run_step restore 30 --write-rate "$write_rate" --readers 8 --read-rate $((write_rate / 4)) --warmup 2s --duration 4s \
  --duration-after-event 12s --event "$BRANCHLINE restore shop --at '5s ago' --route reads >/dev/null 2>&1"

store_pid=$(get_node_pid object-store-1)
# Slow earlier steps shorten the outage, so that the script ends in time.
outage_seconds=${OUTAGE_SECONDS:-$((SECONDS > 97 ? 157 - SECONDS : 60))}
run_step outage $((outage_seconds + 9)) --write-rate "$write_rate" --warmup 1s --duration 3s --duration-after-event 1s \
  --event "kill -STOP $store_pid && sleep $outage_seconds && kill -CONT $store_pid"
kill -CONT "$store_pid"
echo "TPS in every fifth second: $(awk -F, 'NR > 1 { second = substr($1, 1, 19)
  if (second != previous) { if (++second_count % 5 == 0) print count; count = 0; previous = second }; count += $2 }' \
  "$BRANCHLINE_CLUSTER_DIR/outage.csv" | xargs)"
