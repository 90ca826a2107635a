# What the correctness fixes cost

**Problem.** Many fixes since cb91853 add a check to a commit, a login or a swap, and one stopped warming from planning statements.

**Method.** cb91853 and 7d39a2b ran alternately, three times each, on one otherwise idle 32-core AMD EPYC virtual machine. Each run
started a new cluster with `--object-latency s3`, loaded 1 GB of the order workload, and ran these through a gateway:

```sh
source benchmarks/common.sh; start_cluster --object-latency s3; load_database shop 1GB
run_orders shop --writers 128 --write-rate 0 --warmup 3s --duration 8s --no-verify
run_orders shop --writers 200 --write-rate 12000 --warmup 3s --duration 10s --no-verify \
  --event "$BRANCHLINE swap shop" --event-count 3 --event-gap 3s
run_orders shop --write-rate 12000 --readers 8 --read-rate 3000 --warmup 3s --duration 12s --no-verify \
  --event "$BRANCHLINE restore shop --at '5s ago' --route reads"
```

|Measure|cb91853|7d39a2b|
|---|---|---|
|Peak TPS|35,748, 33,921, 36,806|36,467, 36,393, 35,252|
|Transaction p50 at 12,000 TPS, ms|1.60, 1.58, 1.49|1.57, 1.54, 1.55|
|Three swaps: worst second, %|97.3, 97.2, 98.2|98.2, 97.5, 96.4|
|Three swaps: longest gap, ms|11.6, 21.7, 9.4|10.8, 12.2, 21.4|
|`restore`, s|0.35, 0.30, 0.33|0.30, 0.30, 0.41|
|Reads at full speed after its start, s|1.47, 0.53, 0.53|0.49, 0.55, 1.10|
|Longest pause of reads, ms|8.6, 7.5, 4.4|15.7, 12.0, 18.5|

**Result.** Only the pause of reads at a restore is outside the noise: it doubled. No client saw an error. The runs are short, did not
verify the orders, and had no network delay, which would show added round trips. The other workloads were not run.
