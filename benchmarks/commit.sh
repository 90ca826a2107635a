#!/usr/bin/env bash
# Compares commits with stock PostgreSQL's: latency and storage CPU at 12,000 offered TPS, one client, and the peak rate.
# Arguments are those of `database create`. ISOLATE_LOG_DISK=1 leaves the disk to the log servers.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/log-disk.sh
source "$(dirname "$0")/log-disk.sh"
seconds=${SECONDS_PER_RUN:-8}

# Runs the order workload on a direct connection. Arguments are a label, and then those of `bench run`.
run_directly() {
  echo "== $1"
  BRANCHLINE_BENCH_URI=$("$BRANCHLINE" --json branch show shop | jq -r .compute.direct_uri) \
    "$BRANCHLINE" bench run --warmup 2s --duration "${seconds}s" "${@:2}" | grep -o '[0-9]*/s.*p99 [0-9.]* ms'
}

# Prints the clock ticks of the log servers, the page servers and the compute agents.
read_storage_ticks() {
  local role pids
  for role in log-server page-server compute-agent; do
    mapfile -t pids < <("$BRANCHLINE" cluster status | awk -v role="$role" '$1 ~ role { print $3 }')
    sum_cpu_ticks "${pids[@]}"
  done | xargs
}

start_cluster --object-latency s3
isolate_log_disk
load_database shop "${SIZE:-300MB}" --cache-size 4GB "$@"
run_directly "direct; stock" --stock
echo "== gateway"
first_ticks=$(read_storage_ticks)
run_orders shop --no-verify --warmup 0s --duration "${seconds}s" | grep -o '[0-9]*/s.*p99 [0-9.]* ms'
echo "$first_ticks $(read_storage_ticks)" | awk -v unit="$(($(getconf CLK_TCK) * seconds * 12))" '{
  printf "us per transaction: log servers %d, page servers %d, agents %d\n",
    ($4 - $1) * 1000 / unit, ($5 - $2) * 1000 / unit, ($6 - $3) * 1000 / unit }'
seconds=$((seconds / 2))
run_directly "1 client" --no-verify --write-rate 0 --writers 1
run_directly "peak, ${PEAK_WRITERS:-128} clients; stock" --no-verify --write-rate 0 --writers "${PEAK_WRITERS:-128}" --stock
