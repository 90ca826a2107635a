#!/usr/bin/env bash
# Measures the bytes that a cluster writes to and keeps in the object store, once its retention window is full.
# The small memory limit gives a few minutes of history as many compaction tiers as days have with the default.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
size=${SIZE:-200MB}
retention_seconds=${RETENTION_SECONDS:-10}
seconds=${SECONDS_PER_RUN:-60}
rate=${RATE:-12000}

# Arguments are a prefix of node names and a metric.
sum_metric() {
  local url
  for url in $("$BRANCHLINE" cluster status --json | jq -r ".. | objects | select(.url and (.name | startswith(\"$1\"))) | .url"); do
    curl --silent "$url/metrics"
  done | awk -v name="$2" '$1 ~ name "_total$" { sum += $2 } END { printf "%.0f\n", sum }'
}

read_counters() {
  echo "$("$BRANCHLINE" psql shop -- -XAtc "SELECT pg_current_wal_lsn() - '0/0'")" \
    "$(sum_metric page-server object_store_written_bytes)" "$(sum_metric log-server object_store_written_bytes)" \
    "$(sum_metric page-server page_store_object_writes)" "$(sum_metric page-server page_store_object_reads)"
}

start_cluster --object-latency s3 --page-servers 1 --set "page_server.memory_layer_limit_mb=${MEMORY_LAYER_LIMIT_MB:-32}"
load_database shop "$size" --retention "${retention_seconds}s"
run_orders shop --write-rate "$rate" --warmup 0s --duration "$((retention_seconds + 15))s" >/dev/null
first_counters=$(read_counters)
run_orders shop --write-rate "$rate" --warmup 0s --duration "${seconds}s" | grep writes
sizes=$("$BRANCHLINE" database show shop --json | jq -r '"\(.logical_bytes) \(.storage_bytes)"')
echo "$first_counters $(read_counters) $sizes" | awk -v retention="$retention_seconds" -v seconds="$seconds" '{
  wal = $6 - $1; retained = wal * retention / seconds
  printf "WAL %.0f MB; written per WAL byte: layers %.2f, archive %.2f; %d object writes, %d reads\n",
    wal / 1e6, ($7 - $2) / wal, ($8 - $3) / wal, $9 - $4, $10 - $5
  printf "stored %.0f MB; logical %.0f MB, retained WAL %.0f MB; stored / (logical + 3 x retained) = %.2f\n",
    $12 / 1e6, $11 / 1e6, retained / 1e6, $12 / ($11 + 3 * retained) }'
