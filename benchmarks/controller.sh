#!/usr/bin/env bash
# Measures two controllers and etcd with 10 and with 1,000 databases, 10,000 branches and 200 simulated nodes.
# It needs `cargo build --release --bin branchline --example controller_scale`. Arguments are those of that example.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

start_cluster --controllers 2 --page-servers 1 --compute-agents 1
for node in page-server-1 compute-agent-1; do
  "$BRANCHLINE" cluster stop-node "$node" &>/dev/null
done
ulimit -n "$(ulimit -Hn)"
"${CONTROLLER_SCALE:-$(dirname "$BRANCHLINE")/examples/controller_scale}" "$@"
