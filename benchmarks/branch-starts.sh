#!/usr/bin/env bash
# Measures production's writes and a restore while BRANCH_COUNT test branches start at once. Run it under
# `taskset --cpu-list 0-5` for a small host. Arguments are those of `bench run`, such as the offered rate.

# The argument is a label.
time_restores() {
  local start_time durations=()
  for _ in 1 2 3; do
    start_time=${EPOCHREALTIME/./}
    "$BRANCHLINE" restore shop --at '1s ago' --name restored &>/dev/null || echo "the restore failed"
    durations+=($(((${EPOCHREALTIME/./} - start_time) / 1000)))
    "$BRANCHLINE" branch delete shop/restored &>/dev/null
    sleep 3
  done
  echo "restores $1: ${durations[*]} ms"
}

# Each client is a running psql that waits on a lock file, so that only its connection attempt is measured.
start_branches() {
  time_restores "before the starts"
  local start_time=$SECONDS
  flock --unlock 9
  sleep 3
  time_restores "during the starts"
  until (($(wc -l <"$BRANCHLINE_CLUSTER_DIR/results") == BRANCH_COUNT)); do sleep 1; done
  echo "$(grep -cx 1 "$BRANCHLINE_CLUSTER_DIR/results") of $BRANCH_COUNT branches answered in $((SECONDS - start_time)) s"
}

# The benchmark calls this script again as its event.
if [[ ${1:-} == event ]]; then
  start_branches >"$BRANCHLINE_CLUSTER_DIR/report"
  exit
fi

# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
export BRANCH_COUNT=${BRANCH_COUNT:-200}
trap '"$BRANCHLINE" cluster down --destroy &>/dev/null; rm -rf "$BRANCHLINE_CLUSTER_DIR"' EXIT
start_cluster --object-latency s3
load_database shop "${SIZE:-100MB}" --cache-size 1GB
exec 9>"$BRANCHLINE_CLUSTER_DIR/start.lock"
flock 9
for ((index = 0; index < BRANCH_COUNT; index++)); do
  "$BRANCHLINE" branch create "shop/test-$index" &>/dev/null
  uri=$("$BRANCHLINE" uri "shop/test-$index")
  "$BRANCHLINE" psql shop -- -XqAt --set=ON_ERROR_STOP=1 9>&- <<SQL >>"$BRANCHLINE_CLUSTER_DIR/results" ||
\\! flock --shared "$BRANCHLINE_CLUSTER_DIR/start.lock" true
\\connect '$uri'
SELECT 1 FROM orders LIMIT 1;
SQL
    echo failed >>"$BRANCHLINE_CLUSTER_DIR/results" &
done
run_orders shop --duration "${DURATION:-10s}" --event "bash '$0' event" "$@" 2>&1
cat "$BRANCHLINE_CLUSTER_DIR/report"
echo "moved servers: $(cat "$BRANCHLINE_CLUSTER_DIR"/logs/controller-*.log | grep -c 'replacing a server' || true)"
