# shellcheck shell=bash
# Workloads that are unlike the order benchmark, for any PostgreSQL server. Each function takes one of these names:
#
#   procedures  a TPC-C-like mix as stored procedures, with foreign keys and partitions
#   statements  the same mix, one statement at a time
#   pgbench     its built-in TPC-B-like script
#   sysbench    its oltp_read_write script; it needs sysbench
#
# WRITE_URI names the server. With READ_URI, four readers run beside the first three, at READ_RATE. SIZE_MB is the size.
script_directory=$(dirname "${BASH_SOURCE[0]}")/workloads
postgres_programs=$("$BRANCHLINE" install-runtime | awk '$1 ~ /^postgres/ { print $2 }')/bin
size_megabytes=${SIZE_MB:-2000}

run_sysbench() {
  LD_LIBRARY_PATH=$postgres_programs/../lib PGOPTIONS=$(printf '%b' "$(grep -oP 'options=\K[^&]*' <<<"${WRITE_URI//%/\\x}")") \
    sysbench "${SYSBENCH_SCRIPT:-oltp_read_write}" --db-driver=pgsql --pgsql-db=postgres \
    --tables=8 --table-size=$((size_megabytes * 500)) \
    "--pgsql-user=$(grep -oP '//\K[^:]*' <<<"$WRITE_URI")" "--pgsql-password=$(grep -oP ':\K[^:@]*(?=@)' <<<"$WRITE_URI")" \
    "--pgsql-host=$(grep -oP '@\K[^:]*' <<<"$WRITE_URI")" "--pgsql-port=$(grep -oP '@[^:]*:\K[0-9]*' <<<"$WRITE_URI")" "$@"
}

load_workload() {
  case $1 in
  procedures | statements)
    "$postgres_programs/psql" "$WRITE_URI" -Xq -v ON_ERROR_STOP=1 -v warehouses=$((size_megabytes / 25)) \
      -f "$script_directory/warehouse-schema.sql"
    ;;
  pgbench) "$postgres_programs/pgbench" "$WRITE_URI" -qi -I dtGvp --scale=$((size_megabytes / 15)) 2>/dev/null ;;
  sysbench) run_sysbench --threads=8 prepare >/dev/null ;;
  *) echo "there is no workload $1" >&2 && return 2 ;;
  esac
}

# Arguments are the workload, the client count, the offered rate or 0 for a closed loop, the seconds, and a directory.
# It writes the clients' report to `report` in that directory, and the input of `bench summarize` to `times`.
run_workload() {
  local options=(--no-vacuum --protocol=prepared "--time=$4" "--define=warehouses=$((size_megabytes / 25))")
  local scripts=() read_script=--file=$script_directory/order-status.sql reader_pid
  case $1 in
  procedures) scripts=(order-procedure.sql@45 payment-procedure.sql@43 delivery-procedure.sql@4) ;;
  statements) scripts=(order-statements.sql@45 payment-statements.sql@43 delivery-procedure.sql@4) ;;
  pgbench) read_script=--select-only ;;
  sysbench)
    : >"$5/times"
    # It exits with 2 after SIGALRM, which ends a run early, and with 1 after an error.
    SYSBENCH_SCRIPT=$script_directory/sysbench-timed.lua \
      run_sysbench "--threads=$2" "--arrival-rate=$3" "--time=$4" "--times-path=$5/times" run &>"$5/report" ||
      (($? == 2))
    return
    ;;
  esac
  if [[ ${READ_URI:-} ]]; then
    "$postgres_programs/pgbench" "$READ_URI" "${options[@]}" --client=4 "--rate=${READ_RATE:-200}" "$read_script" &>"$5/readers" &
    reader_pid=$!
  fi
  (($3 == 0)) || options+=("--rate=$3")
  "$postgres_programs/pgbench" "$WRITE_URI" "${options[@]}" "--client=$2" --jobs=8 --log "--log-prefix=$5/log" \
    "${scripts[@]/#/--file=$script_directory/}" &>"$5/report"
  # With a rate, the log's latency counts from the scheduled time.
  awk -v rate="$3" '$3 ~ /^[0-9]+$/ { printf rate ? "%.6f %.6f\n" : "%.6f\n", $5 + $6 / 1e6, $5 + ($6 - $3) / 1e6 }' \
    "$5"/log.* >"$5/times"
  rm "$5"/log.*
  [[ -z ${reader_pid:-} ]] || wait "$reader_pid"
}
