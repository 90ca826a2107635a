#!/usr/bin/env bash
# Times a token's commands on test branches: in a small database, with TABLE_COUNT more tables, and among BRANCH_COUNT more
# branches. A count of 0 skips that part. It needs psycopg. Arguments are those of `cluster up`.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

time_commands() {
  python3 "$(dirname "$0")/branch_commands.py" "$@"
}

start_networked_cluster "$@"
load_database small "${SIZE:-50MB}"
time_commands small --repeat-count "${REPEAT_COUNT:-100}"
if ((${TABLE_COUNT:=40000})); then
  load_database many-tables 50MB
  add_small_tables many-tables "$TABLE_COUNT"
  time_commands many-tables --repeat-count 20
fi
if ((${BRANCH_COUNT:=5000})); then
  time_commands small --repeat-count 20 --branch-count "$BRANCH_COUNT"
fi
echo "Phases of some starts:"
grep --no-filename --only-matching 'epoch_ms=.*' "$BRANCHLINE_CLUSTER_DIR"/logs/compute-agent-*.log | tail -5
