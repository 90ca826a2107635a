#!/usr/bin/env bash
# Measures a parent at 12,000 offered TPS during branch churn and cleanup, and branch creation among 10,000 branches.
# BRANCH_COUNT=0 skips the latter. Arguments are those of `cluster up`.

# For 30 s, creates nested branches, writes to them and deletes them, while `gc` runs back to back.
churn_branches() {
  local end_time=$((SECONDS + 30)) index=0 gc_pid
  while ((SECONDS < end_time)); do "$BRANCHLINE" gc shop; done &>/dev/null &
  gc_pid=$!
  for (( ; SECONDS < end_time; index++)); do
    "$BRANCHLINE" branch create "shop/parent-$index" --at '5s ago'
    "$BRANCHLINE" psql "shop/parent-$index" -- --command 'CREATE TABLE sample AS SELECT * FROM orders LIMIT 10000'
    "$BRANCHLINE" branch create "shop/child-$index" --from "parent-$index" --ttl 5s
    "$BRANCHLINE" branch delete "shop/parent-$index"
  done &>/dev/null
  wait "$gc_pid"
  echo "created $((index * 2)) branches"
}

# The benchmark calls this script again as its event.
if [[ ${1:-} == churn ]]; then
  churn_branches
  exit
fi

# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
start_cluster --object-latency s3 "$@"
load_database shop "${SIZE:-1GB}" --retention 20s
echo "== churn and cleanup"
run_orders shop --duration "${DURATION:-10s}" --event "bash -e '$0' churn" 2>&1 | grep -vE '^target|after'

((${BRANCH_COUNT:-1} > 0)) || exit 0
load_database many 50MB
time_branch_creation many 300
seq "${BRANCH_COUNT:-10000}" | xargs --max-procs 16 -I {} "$BRANCHLINE" branch create many/filler-{} &>/dev/null
echo "== with $("$BRANCHLINE" branch list many | tail -n +2 | wc -l) branches"
time_branch_creation many 500
