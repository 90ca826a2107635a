#!/usr/bin/env bash
# Measures a swap with a large hot set at 12,000 offered TPS. Arguments are those of `cluster up`.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

start_cluster --object-latency s3 "$@"
load_database shop "${SIZE:-4GB}" --cache-size "${CACHE_SIZE:-6GB}"
run_orders shop --duration "${DURATION:-10s}" --event "$BRANCHLINE swap shop >/dev/null 2>&1"
grep -h 'warmed the page cache' "$BRANCHLINE_CLUSTER_DIR"/logs/compute-agent-*.log | sort | tail -1 | grep -o 'warmed the.*'
