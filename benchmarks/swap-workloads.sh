#!/usr/bin/env bash
# Measures swaps under each of WORKLOADS (see workloads.sh), at LOAD_PERCENT of its closed-loop rate or at RATE.
# LINK_DELAY, such as 4ms, applies after the load. Arguments are those of `cluster up`.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/workloads.sh
source "$(dirname "$0")/workloads.sh"

client_count=${CLIENTS:-64}
for workload in ${WORKLOADS:-procedures statements pgbench sysbench}; do
  start_cluster ${LINK_DELAY:+--link-delay=0s} "$@"
  "$BRANCHLINE" database create "$workload" --cache-size "${CACHE_SIZE:-4GB}" --set track_commit_timestamp=on &>/dev/null
  WRITE_URI=$("$BRANCHLINE" uri "$workload" --endpoint writes)
  READ_URI=$("$BRANCHLINE" uri "$workload" --endpoint reads)
  load_workload "$workload"
  start_cluster ${LINK_DELAY:+"--link-delay=$LINK_DELAY"}
  rate=${RATE:-}
  if [[ -z $rate ]]; then
    directory=$(mktemp -d)
    run_workload "$workload" "$client_count" 0 10 "$directory"
    rate=$(($(wc -l <"$directory/times") * ${LOAD_PERCENT:-70} / 1000))
    rm -r "$directory"
  fi
  echo "$workload, $client_count clients, $rate offered TPS"
  measure_events "$workload" "$client_count" "$rate" "$BRANCHLINE" swap "$workload"
  "$BRANCHLINE" database delete "$workload" &>/dev/null
done
grep -ohP '(swapped a server|promoted the standby).*' "$BRANCHLINE_CLUSTER_DIR"/logs/compute*.log | sed 's/ branch=[^ ]*//'
