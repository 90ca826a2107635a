#!/usr/bin/env bash
# Measures the log alone, and then commit latency and the log servers' CPU time at 12,000 offered TPS.
# With TMPDIR=/dev/shm, the difference from stock PostgreSQL excludes the disk.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

cargo run --quiet --release --package branchline-log --example log_benchmark
start_cluster --object-latency s3
load_database shop "${SIZE:-500MB}"
pids=("$(get_node_pid log-server-1)" "$(get_node_pid log-server-2)" "$(get_node_pid log-server-3)")
first_ticks=$(sum_cpu_ticks "${pids[@]}")
run_orders shop --warmup 0s --duration 10s --stock | grep writes
used_ticks=$(($(sum_cpu_ticks "${pids[@]}") - first_ticks))
echo "CPU of all log servers: $((used_ticks * 1000000 / $(getconf CLK_TCK) / 120000)) us per offered transaction"
