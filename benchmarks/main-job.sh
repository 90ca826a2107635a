#!/usr/bin/env bash
# Measures commits beside stock PostgreSQL, branch creation, a restore and a swap, at 12,000 offered TPS.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
size=${SIZE:-2GB}
duration=${DURATION:-15s}

start_cluster --object-latency s3
load_database small 50MB
load_database shop "$size"
time_branch_creation small 100
time_branch_creation shop 100
for mode in pipelined statement; do
  echo "== $mode"
  run_orders shop --mode "$mode" --duration "$duration" --stock
done
echo "== swap"
run_orders shop --duration "$duration" --event "$BRANCHLINE swap shop >/dev/null 2>&1"
echo "== restore"
run_orders shop --duration "$duration" --readers 8 --event "$BRANCHLINE restore shop --at '5s ago' --route reads >/dev/null 2>&1"
