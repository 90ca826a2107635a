#!/usr/bin/env bash
# Measures the page store alone, on recorded WAL of the order workload. It needs about 15 GB of memory.
set -euo pipefail
cargo build --quiet --release --package branchline-page-store --example measure --example cold_storage
recording=$(mktemp -d)
trap 'rm -rf "$recording"' EXIT

run_measurement() {
  echo "== $*"
  "${CARGO_TARGET_DIR:-target}/release/examples/measure" "$recording" --upload-mb-per-second 0 "$@"
}

run_measurement record "${DATABASE_MB:-400}" "${WAL_MB:-2000}"
run_measurement speed
run_measurement --compact-with-zstd speed
for threshold in 2048 4096 8192 16384 32768; do
  run_measurement --image-threshold-bytes "$threshold" --memory-layer-mb 16 speed
  run_measurement --image-threshold-bytes "$threshold" --memory-layer-mb 16 amplification $((${WAL_MB:-2000} / 2))
done
run_measurement depth
"${CARGO_TARGET_DIR:-target}/release/examples/cold_storage"
