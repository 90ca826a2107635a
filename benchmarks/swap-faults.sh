#!/usr/bin/env bash
# Measures the longest time without a commit when a swap's new host is killed or stopped during or after its promotion.
# Arguments are those of `cluster up`. With --link-delay, more faults fall between the promotion and its record in etcd.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

psql=$("$BRANCHLINE" install-runtime | awk '$1 ~ /^postgres/ { print $2 }')/bin/psql

# Prints the process and its descendants.
list_process_tree() {
  local child
  echo "$1"
  for child in $(pgrep -P "$1"); do list_process_tree "$child"; done
}

start_cluster --compute-agents 2 "$@"
"$BRANCHLINE" database create shop &>/dev/null
run_sql shop 'CREATE TABLE commits (time timestamptz DEFAULT clock_timestamp())'
uri=$("$BRANCHLINE" uri shop)
for signal in KILL STOP; do
  for message in 'drained a server' 'received promote request' 'promoted the standby' 'swapped a server'; do
    new_node=compute-agent-1
    [[ $("$BRANCHLINE" branch show shop --json) != *$new_node* ]] || new_node=compute-agent-2
    agent_pid=$(get_node_pid $new_node)
    run_sql shop 'TRUNCATE commits'
    # shellcheck disable=SC2016
    timeout 20 bash -c 'while :; do yes "INSERT INTO commits DEFAULT VALUES;" | "$0" "$1" -Xq; done' "$psql" "$uri" &>/dev/null &
    # This transaction delays the switch until the replacement's processes are listed.
    run_sql shop 'SELECT FROM pg_current_xact_id(), pg_sleep(4)' &
    (sleep 1 && "$BRANCHLINE" swap shop --to $new_node &>/dev/null) &
    sleep 3.5
    mapfile -t pids < <(list_process_tree "$agent_pid")
    grep -qm 1 "$message" < <(timeout 15 tail -qfn 0 "$BRANCHLINE_CLUSTER_DIR"/logs/compute*.log)
    kill "-$signal" "${pids[@]}" 2>/dev/null || true
    wait
    echo "$signal after \"$message\": $(run_sql shop 'INSERT INTO commits DEFAULT VALUES' \
      'SELECT max(gap) FROM (SELECT time - lag(time) OVER (ORDER BY time) AS gap FROM commits)')"
    [[ $signal == KILL ]] || kill -KILL "$agent_pid"
    sleep 1
    "$BRANCHLINE" cluster start-node $new_node &>/dev/null
    sleep 1
  done
done
