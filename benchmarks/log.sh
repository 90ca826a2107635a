#!/usr/bin/env bash
# Measures the log alone: commit latency beside fdatasync, idle cost, bulk rates, and searches by time and XID.
set -euo pipefail
cargo run --quiet --release --package branchline-log --example log_benchmark
