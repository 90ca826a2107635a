#!/usr/bin/env bash
# Drains the gateway that carries all of the order workload, whose clients reconnect to a second one.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

start_cluster --object-latency s3 --gateways 2
load_database shop 200MB
for _ in $(seq "${ROUNDS:-3}"); do
  run_orders shop --warmup 1s --duration "${DURATION:-3s}" --event "'$BRANCHLINE' node drain gateway-1 >/dev/null"
  "$BRANCHLINE" node undrain gateway-1 >/dev/null
done
