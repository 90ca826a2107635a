#!/usr/bin/env bash
# Measures the storage nodes' CPU time for each transaction of the order workload, at several shard counts.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
rate=${RATE:-12000}
seconds=${SECONDS_PER_RUN:-15}

# The argument is a role.
sum_role_ticks() {
  local pids
  mapfile -t pids < <("$BRANCHLINE" cluster status --json | jq --arg role "$1" '.nodes[] | select(.role == $role).pid')
  sum_cpu_ticks "${pids[@]}"
}

start_cluster --object-latency s3
for shard_count in ${SHARD_COUNTS:-3 16 128}; do
  load_database shop 200MB --shards "$shard_count"
  "$BRANCHLINE" gc shop &>/dev/null
  page_ticks=$(sum_role_ticks page-server) log_ticks=$(sum_role_ticks log-server)
  achieved_rate=$(run_orders shop --write-rate "$rate" --warmup 0s --duration "${seconds}s" --no-verify 2>&1 |
    grep -oP 'writes \K[0-9]+')
  echo "$shard_count shards, $achieved_rate TPS, us per transaction:" \
    "page servers $((($(sum_role_ticks page-server) - page_ticks) * 10000 / achieved_rate / seconds))," \
    "log servers $((($(sum_role_ticks log-server) - log_ticks) * 10000 / achieved_rate / seconds))"
  "$BRANCHLINE" database delete shop &>/dev/null
done
