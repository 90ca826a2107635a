#!/usr/bin/env bash
# Measures a fleet of small databases under Zipf traffic, and verifies every commit. Arguments name the scenarios of
# benchmarks/fleet/scenarios.py, and default to all. It needs the packages in reproductions/requirements.txt.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

start_cluster --object-latency s3 --failure-domains 3 --etcd-nodes 3 --controllers 3 --gateways 3 \
  --log-servers "${LOG_SERVER_COUNT:-3}" --page-servers "${PAGE_SERVER_COUNT:-3}" --compute-agents "${AGENT_COUNT:-3}" \
  --set page_server.memory_cache_mb=128 --set page_server.memory_layer_limit_mb=256 \
  --set page_server.disk_cache_mb=256 ${BASE_PORT:+--base-port "$BASE_PORT"}
BRANCHLINE_BINARY=$BRANCHLINE PYTHONPATH="$(dirname "$0")/.." python3 -m benchmarks.fleet.scenarios "$@"
