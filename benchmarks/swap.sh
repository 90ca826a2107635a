#!/usr/bin/env bash
# Measures the worst second of swaps under each workload of benchmarks/swaps/rows.py. `--help` lists the arguments.
PYTHONPATH="$(dirname "$0")/.." exec python3 -B -m benchmarks.swaps "$@"
