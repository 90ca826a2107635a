#!/usr/bin/env bash
# Swaps one idle server SWAP_COUNT times in a row, and counts the failures. Arguments are those of `cluster up`.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
start_cluster --object-latency none "$@"
"$BRANCHLINE" database create shop --cache-size 16MB &>/dev/null
failure_count=0
for ((index = 0; index < ${SWAP_COUNT:-1000}; index++)); do
  output=$("$BRANCHLINE" swap shop 2>&1) || echo "failure $((++failure_count)): $output"
done
echo "$failure_count of $index swaps failed, in $SECONDS s"
((failure_count == 0))
