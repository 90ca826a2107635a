#!/usr/bin/env bash
# Measures masking beside stock PostgreSQL, and test branches of a template. Arguments are those of templates.py, which
# needs the packages in reproductions/requirements.txt.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/stock.sh
source "$(dirname "$0")/stock.sh"
script=$(realpath "$(dirname "$0")/templates.py")

start_networked_cluster --object-latency s3
"$BRANCHLINE" database create shop --cache-size 1GB &>/dev/null
run_sql shop SELECT
start_stock_server shop 256
python3 "$script" --stock-uri "$stock_uri" "$@"
