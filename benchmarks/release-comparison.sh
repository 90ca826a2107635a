#!/usr/bin/env bash
# Prints a short summary of steady writes, three swaps and a restore, for any build since 3434293. Run it alternately with each
# build as BRANCHLINE, and one as CLIENT_PROGRAM. It uses no TLS or link delay, which the earliest builds lack.
# A failed step prints its exit status, and the next step runs.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
set +e
write_rate=${WRITE_RATE:-12000}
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

start_cluster --object-latency s3 && load_database shop "${SIZE:-1GB}"
run_step swaps 50 --writers 200 --write-rate "$write_rate" --warmup 3s --duration 4s --duration-after-event 3s \
  --event "$BRANCHLINE swap shop >/dev/null 2>&1" --event-count 3 --event-gap 3s
run_step restore 40 --write-rate "$write_rate" --readers 8 --read-rate $((write_rate / 4)) --warmup 2s --duration 6s \
  --duration-after-event 14s --event "$BRANCHLINE restore shop --at '5s ago' --route reads >/dev/null 2>&1"
for mode in pipelined statement; do
  run_step "peak-$mode" 20 --mode "$mode" --writers 128 --write-rate 0 --warmup 2s --duration 5s
done
