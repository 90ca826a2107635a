#!/usr/bin/env bash
# Alternates a plaintext cluster with one that has TLS, and prints latency and CPU time for each transaction.
# "direct" has TLS only between nodes. "gateway" also has it from the client to the gateway and on to the server.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
seconds=${SECONDS_PER_RUN:-5}
rate=${WRITE_RATE:-12000}
parent=$BRANCHLINE_CLUSTER_DIR
chmod 711 "$parent"
trap 'for mode in plaintext tls; do "$BRANCHLINE" cluster down --destroy --cluster-dir "$parent/$mode" &>/dev/null; done; rmdir "$parent"' EXIT

# Prints the clock ticks of the log servers, page servers, agents, gateway and PostgreSQL, with its ended backends.
read_ticks() {
  local role pids postmaster
  for role in log-server page-server compute-agent gateway; do
    mapfile -t pids < <("$BRANCHLINE" cluster status | awk -v role="$role" '$1 ~ role { print $3 }')
    sum_cpu_ticks "${pids[@]}"
  done
  postmaster=$("$BRANCHLINE" --json branch show shop | jq .compute.pid)
  awk '{ print $16 + $17 }' "/proc/$postmaster/stat"
}

# Arguments are a label and a URI.
measure_run() {
  local first_ticks latency
  first_ticks=$(read_ticks)
  latency=$(BRANCHLINE_BENCH_URI=$2 "$BRANCHLINE" bench run --no-verify --write-rate "$rate" --warmup 1s \
    --duration "${seconds}s" | grep -om1 '[0-9]*/s.*p99 [0-9.]* ms')
  sleep 0.2 # The postmaster reaps the backends.
  echo "$first_ticks" "$(read_ticks)" | xargs | awk -v label="$1: $latency" \
    -v unit="$(($(getconf CLK_TCK) * (seconds + 1) * rate))" '{
    printf "%s; us per transaction: log %d, pages %d, agents %d, gateway %d, backends %d\n", label,
      ($6 - $1) * 1e6 / unit, ($7 - $2) * 1e6 / unit, ($8 - $3) * 1e6 / unit, ($9 - $4) * 1e6 / unit, ($10 - $5) * 1e6 / unit }'
}

(BRANCHLINE_CLUSTER_DIR=$parent/plaintext && start_cluster && load_database shop "${SIZE:-100MB}") &
(BRANCHLINE_CLUSTER_DIR=$parent/tls && start_cluster --tls && load_database shop "${SIZE:-100MB}")
wait $!
declare -A client_options=([plaintext]="" [tls]="&sslmode=verify-full&sslrootcert=$parent/tls/tls/ca.crt")
for _ in 1 2 3; do
  for mode in plaintext tls; do
    BRANCHLINE_CLUSTER_DIR=$parent/$mode
    measure_run "$mode, direct" "$("$BRANCHLINE" --json branch show shop | jq -r .compute.direct_uri)&sslmode=disable"
    measure_run "$mode, gateway" "$("$BRANCHLINE" uri shop)${client_options[$mode]}"
  done
done
