# shellcheck shell=bash
# Starts a temporary cluster for a benchmark script. BRANCHLINE selects the binary, so one script can time any commit.
set -euo pipefail

BRANCHLINE=$(realpath "${BRANCHLINE:-target/release/branchline}")
BRANCHLINE_CLUSTER_DIR=$(mktemp -d)
export BRANCHLINE BRANCHLINE_CLUSTER_DIR
trap '"$BRANCHLINE" cluster down --destroy &>/dev/null' EXIT

# Arguments are those of `cluster up`.
start_cluster() {
  "$BRANCHLINE" cluster up "$@" &>/dev/null
}

# Like start_cluster, with the TLS and the round trips of separate hosts. LINK_DELAY=none leaves out the link emulator.
start_networked_cluster() {
  local link_arguments=(--link-delay "${LINK_DELAY:-500us}")
  [[ ${LINK_DELAY:-} != none ]] || link_arguments=()
  start_cluster --tls "${link_arguments[@]}" "$@"
}

# Arguments are the name, the size, and then those of `database create`.
load_database() {
  "$BRANCHLINE" database create "$1" "${@:3}" &>/dev/null
  "${CLIENT_PROGRAM:-$BRANCHLINE}" bench load --uri "$("$BRANCHLINE" uri "$1")" --size "$2" >/dev/null
}

# Uploads the layers of database $1, and lets the secondaries copy them. On a slow link that would take minutes.
settle_storage() {
  "$BRANCHLINE" gc "$1" &>/dev/null
  sleep 20
}

# Restarts the page servers with empty disks, and waits until they serve database $1.
clear_page_server_caches() {
  local name names
  mapfile -t names < <("$BRANCHLINE" cluster status --json | jq -r '.nodes[] | select(.role == "page-server").name')
  for name in "${names[@]}"; do "$BRANCHLINE" cluster stop-node "$name" &>/dev/null; done
  for name in "${names[@]}"; do rm -r "${BRANCHLINE_CLUSTER_DIR:?}/nodes/$name"; done
  start_cluster
  run_sql "$1" "SELECT count(*) FROM pg_proc" >/dev/null
}

# Arguments are the database, and then those of `bench run`. CLIENT_PROGRAM selects another binary for the clients.
run_orders() {
  BRANCHLINE_BENCH_URI=$("$BRANCHLINE" uri "$1" --endpoint writes) \
    BRANCHLINE_BENCH_READ_URI=$("$BRANCHLINE" uri "$1" --endpoint reads) "${CLIENT_PROGRAM:-$BRANCHLINE}" bench run "${@:2}"
}

# Creates $2 branches of database $1, and prints percentiles of the whole command's time.
time_branch_creation() {
  local index start_time
  for ((index = 0; index < $2; index++)); do
    start_time=${EPOCHREALTIME/./}
    "$BRANCHLINE" branch create "$1/timed-$start_time" &>/dev/null
    echo $((${EPOCHREALTIME/./} - start_time))
  done | sort -n | awk -v name="$1" '{ ms[NR] = $1 / 1000 }
    END { printf "branch create on %s: p50 %.1f ms, p99 %.1f ms\n", name, ms[int(NR / 2)], ms[int(NR * 0.99)] }'
}

# The argument is the node's name.
get_node_pid() {
  "$BRANCHLINE" cluster status --json | tr -d ' \n' | grep -o "{[^{]*\"$1\"[^}]*}" | sed 's/.*"pid":\([0-9]*\).*/\1/'
}

# Prints the clock ticks that the processes have used.
sum_cpu_ticks() {
  local pid
  for pid in "$@"; do cat "/proc/$pid/stat"; done | awk '{ ticks += $14 + $15 } END { print ticks }'
}

# Arguments are the branch and SQL statements, each of which runs in its own transaction.
run_sql() {
  printf '%s;\n' "${@:2}" | "$BRANCHLINE" psql "$1" -- -XqAt --set=ON_ERROR_STOP=1
}

# Adds the tables sparse_1 and sparse_2 of 20 TB each to database $1. Only their first and last pages hold a row, so
# they cost no storage, but a server that starts later sees 40,000 segment files.
add_sparse_tables() {
  local table path
  for table in sparse_1 sparse_2; do
    path=$(run_sql "$1" "CREATE TABLE $table (id int PRIMARY KEY) WITH (autovacuum_enabled = off)" \
      "INSERT INTO $table VALUES (0)" "SELECT pg_relation_filepath('$table')")
    run_sql "$1" "COPY (SELECT WHERE false) TO PROGRAM 'umask 577; truncate -s 1G $path \$(seq -f $path.%g 19999);
      truncate -s 8K $path.20000'"
    run_sql "$1" "INSERT INTO $table VALUES (1)"
  done
}

# Adds $2 tables of one row each to database $1.
add_small_tables() {
  run_sql "$1" "DO \$\$ BEGIN FOR n IN 1..$2 LOOP
    EXECUTE format('CREATE TABLE small_%s AS SELECT 1 AS id', n); IF n % 500 = 0 THEN COMMIT; END IF; END LOOP; END \$\$"
}
