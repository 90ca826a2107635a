#!/usr/bin/env bash
# Reports every target of the page path (docs/performance.md) for the programs in the arguments, which alternate for ROUNDS
# rounds. The last program also runs the order clients. MEASURES selects among:
#
#   restores  full speed and the parent's worst second, with SIZE of data and each of HOT_SIZES, from warm and empty page servers
#   pages     the CPU of misses, scans and hits, and the time of cold reads
#   gateway   readers through a gateway with TLS, and through PgBouncer
#
# The defaults need about 300 GB of disk and 128 GB of memory.
set -euo pipefail
directory=$(dirname "$0")
mapfile -t programs < <(realpath "${@:-target/release/branchline}")

measure_restores() {
  local hot_size index cache_mb
  for hot_size in ${HOT_SIZES:-3GB 16GB 40GB}; do
    # The page cache has three quarters of a server's cache.
    cache_mb=$(($(numfmt --from=iec --to-unit=Mi "${hot_size%B}") * 4 / 3))
    for _ in $(seq "${ROUNDS:-3}"); do
      for index in "${!programs[@]}"; do
        echo "== program $((index + 1)), $hot_size hot"
        BRANCHLINE=${programs[index]} CLIENT_PROGRAM=${programs[-1]} SIZE=${SIZE:-50GB} READ_SIZE=$hot_size \
          CACHE_SIZE=${cache_mb}MB READ_RATE=${READ_RATE:-5000} P99_ALLOWANCE=2500us CASES="restore cold-restore" \
          bash "$directory/restore.sh" --set "compute_agent.cache_memory_megabytes=$cache_mb"
      done
    done
  done
}

measure_pages() {
  BRANCHLINE=${programs[-1]} CASES="misses cold hits" bash "$directory/page-costs.sh" "${programs[@]}"
}

measure_gateway() {
  BRANCHLINE=${programs[-1]} bash "$directory/gateway-tls.sh" "${programs[@]}"
}

for measure in ${MEASURES:-restores pages gateway}; do "measure_$measure"; done
