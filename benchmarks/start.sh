#!/usr/bin/env bash
# Measures the time from connecting to a stopped branch until the first row, and the pause of a swap, for a small
# database and for two with the 40,000 relation files of 40 TB. Arguments are those of `cluster up`.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

# Prints the milliseconds that `branchline psql` takes to return one row of table $2 from branch $1.
time_first_row() {
  local start_time=${EPOCHREALTIME/./}
  "$BRANCHLINE" psql "$1" -- --command "SELECT * FROM $2 LIMIT 1" >/dev/null
  echo $(((${EPOCHREALTIME/./} - start_time) / 1000))
}

# Arguments are a database and a table.
time_starts() {
  local index stopped=() running=()
  for ((index = 0; index < ${START_COUNT:-9}; index++)); do
    "$BRANCHLINE" branch create "$1/$2-$index" &>/dev/null
    stopped+=("$(time_first_row "$1/$2-$index" "$2")")
    running+=("$(time_first_row "$1/$2-$index" "$2")")
    "$BRANCHLINE" branch delete "$1/$2-$index" &>/dev/null
  done
  echo "$1, first row of $2, ms: stopped ${stopped[*]}; running ${running[*]}"
}

# The argument is a database.
time_swaps() {
  echo "$1, swap pause, ms: $(for _ in 1 2 3; do "$BRANCHLINE" swap "$1" --json 2>/dev/null; done |
    grep -oP '"pause_micros": *\K[0-9]+' | awk '{ printf "%.1f ", $1 / 1000 }')"
}

start_cluster --object-latency s3 "$@"
load_database small 50MB
load_database large-tables 50MB
add_sparse_tables large-tables
load_database many-tables 50MB
add_small_tables many-tables 40000
for database in small large-tables many-tables; do
  time_starts "$database" orders
  time_swaps "$database"
done
time_starts large-tables sparse_1
