#!/usr/bin/env bash
# Measures the page store alone, on recorded WAL of the order workload. It needs about 15 GB of memory.
set -euo pipefail
cargo build --quiet --release --package branchline-page-store --example measure
recording=$(mktemp -d)
trap 'rm -rf "$recording"' EXIT

run_measurement() {
  echo "== $*"
  "${CARGO_TARGET_DIR:-target}/release/examples/measure" "$recording" "$@"
}

run_measurement record "${DATABASE_MB:-400}" "${WAL_MB:-2000}"
run_measurement speed
run_measurement --compact-with-zstd speed
run_measurement --image-threshold-bytes 16384 speed
run_measurement --image-threshold-bytes 4096 speed
run_measurement depth
