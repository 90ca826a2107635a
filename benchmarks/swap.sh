#!/usr/bin/env bash
# Measures consecutive swaps at 12,000 offered TPS, with 200 connections, two more that run 3 s transactions, and data
# larger than the cache. The control window has no swap.
# Arguments are those of `cluster up`.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
results=$BRANCHLINE_CLUSTER_DIR/swaps.txt

start_cluster --object-latency s3 "$@"
load_database shop "${SIZE:-1500MB}" --cache-size "${CACHE_SIZE:-1GB}"
swaps="for _ in \$(seq ${SWAP_COUNT:-20}); do $BRANCHLINE swap shop 2>&1 | head -1; sleep 1; done >$results"
run_orders shop --writers 200 --long-writers 2 --duration "${DURATION:-10s}" --event "$swaps"
echo "swap seconds: $(grep -oP 'in \K[0-9.]+' "$results" | xargs)"
echo "pause ms: $(grep -oP 'for \K[0-9.]+' "$results" | xargs)"
for step in drain_time release_time promotion_time; do
  echo "$step ms: $(grep -ohP "$step=\K[0-9]+(?=[.0-9]*ms)" "$BRANCHLINE_CLUSTER_DIR"/logs/controller-*.log | xargs)"
done
echo "abandoned pauses: $(grep -ohP 'pause_count=\K[0-9]+' "$BRANCHLINE_CLUSTER_DIR"/logs/controller-*.log | xargs)"
