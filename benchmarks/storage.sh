#!/usr/bin/env bash
# Measures storage at size, and verifies the rows. Arguments name the scenarios of benchmarks/storage/__main__.py, and
# default to all. It needs a C compiler, POSTGRES_BIN_DIR, and the packages in reproductions/requirements.txt.
set -euo pipefail
BRANCHLINE_BINARY=$(realpath "${BRANCHLINE:-target/release/branchline}") PYTHONPATH="$(dirname "$0")/.." \
  exec python3 -m benchmarks.storage "$@"
