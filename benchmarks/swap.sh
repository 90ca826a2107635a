#!/usr/bin/env bash
# Measures 20 consecutive swaps at 12,000 offered TPS, with 200 connections, two more that run 3 s transactions, and data
# larger than the cache. The swaps are 10 s apart, so that each has its own p99 afterwards. The run continues for 60 s
# after the last one, and begins with a control window of 60 s.
#
# For a 4 GB hot set, use SIZE=4GB CACHE_SIZE=6GB. MANY_FILES=1 adds the 40,000 segments of two 20 TB tables, and
# 40,000 small tables. Arguments are those of `cluster up`.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

start_cluster --object-latency s3 "$@"
load_database shop "${SIZE:-1500MB}" --cache-size "${CACHE_SIZE:-1GB}"
if [[ ${MANY_FILES:-} ]]; then
  add_sparse_tables shop
  add_small_tables shop 40000
fi
run_orders shop --writers 200 --long-writers 2 --duration "${DURATION:-60s}" \
  --event "$BRANCHLINE swap shop >/dev/null" --event-count "${SWAP_COUNT:-20}" --event-gap 10s
for step in drain_time release_time promotion_time pause; do
  echo "$step ms: $(grep -ohP " $step=\K[0-9]+(\.[0-9])?(?=[0-9]*ms)" "$BRANCHLINE_CLUSTER_DIR"/logs/co*.log | sort -n | xargs)"
done
echo "abandoned pauses: $(grep -ohP 'pause_count=\K[0-9]+' "$BRANCHLINE_CLUSTER_DIR"/logs/co*.log | xargs)"
