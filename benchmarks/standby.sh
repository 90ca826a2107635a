#!/usr/bin/env bash
# Measures restores and a lost compute host over slow links, alternately with and without a standby. SIZE is also the
# size of the hot set, if it fits in three quarters of CACHE_SIZE.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

# Arguments are the field, and then a command. Prints the field's first value.
get_field() {
  "$BRANCHLINE" --json "${@:2}" | grep -oP -m1 "\"$1\": *\"?\\K[^\",}]+" || true
}

# The argument is the standby count.
configure_standby() {
  local start_time=$SECONDS local_bytes
  "$BRANCHLINE" database update shop --standbys "$1" &>/dev/null
  while (($1)); do
    local_bytes=$(get_field local_bytes database show shop)
    if [[ $(get_field ready database show shop) == true ]] &&
      ((${local_bytes:-0} * 10 >= $(get_field hot_set_bytes database show shop) * 9)); then break; fi
    sleep 1
  done
  echo "== standbys $1, hot set $(($(get_field hot_set_bytes database show shop) >> 20)) MB," \
    "ready after $((SECONDS - start_time)) s"
}

# The argument is the event's command.
measure_event() {
  run_orders shop --duration "${DURATION:-20s}" --write-rate "${RATE:-1000}" --writers "${WRITERS:-40}" \
    --readers "${READERS:-8}" --read-rate "${READ_RATE:-0}" --no-verify --event "$1" |
    grep -E 'control|event|took|full speed|errors'
  grep -hE 'warmed |failed over|started a primary' "$BRANCHLINE_CLUSTER_DIR"/logs/compute-agent-*.log |
    sort | tail -3 | grep -oE '(warmed |failed over|started a).*'
}

start_cluster --link-delay 0s "$@"
load_database shop "${SIZE:-2GB}" --cache-size "${CACHE_SIZE:-4GB}"
run_orders shop --duration 5s --write-rate 100 --writers 4 --readers 8 --no-verify >/dev/null
settle_storage shop
start_cluster --link-delay "${LINK_DELAY:-4ms}" --link-bandwidth "${LINK_BANDWIDTH:-60MB}"
for standby_count in ${RESTORES-1 0 1 0 1 0}; do
  configure_standby "$standby_count"
  name=restored-$RANDOM
  measure_event "$BRANCHLINE restore shop --at '5s ago' --name $name --route reads >/dev/null 2>&1"
  "$BRANCHLINE" endpoint set shop reads --branch main &>/dev/null
  "$BRANCHLINE" branch delete "shop/$name" &>/dev/null
done
for standby_count in ${FAILOVERS-1 0}; do
  configure_standby "$standby_count"
  node=$(get_field node branch show shop)
  measure_event "kill -KILL $(get_node_pid "$node")"
  "$BRANCHLINE" cluster start-node "$node" &>/dev/null
done
