# What the correctness fixes cost

**Problem.** Many fixes since cb91853 add a check to a commit, a login or a swap, and one stopped warming from planning statements.

## From cb91853 to 7d39a2b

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

**Result.** Only the pause of reads at a restore is outside these runs' noise: it doubled, though it ranged from 5 to 16 ms for one build below.
No client saw an error. The runs are short, did not
verify the orders, and had no network delay, which would show added round trips. The other workloads were not run.

## From 204a753 to 32ede1c

These changes include [operations that the leader executes](operations.md), [CPU priorities](cpu-shares.md),
[checks before a swap's switch](swap-readiness.md) and [flushes to the local disk](object-store-outages.md).

**Method.** `benchmarks/release-comparison.sh` ran with each release build alternately, three times, on the same kind of machine. It has
the three steps above, with controls of 4 s. Before them, a second cluster swaps once, with 1,000 writers at 2,000 TPS, 20 MB, TLS and
`--link-delay 2ms`. After them, the object store's process is paused for 60 s at 12,000 TPS.

|Measure|204a753|32ede1c|
|---|---|---|
|Peak TPS|35,272, 34,949, 33,821|32,008, 34,403, 31,261|
|Its p99, ms|8.55, 8.58, 8.95|9.57, 9.67, 10.24|
|Transaction p50 at 12,000 TPS with 200 writers, ms|1.58, 1.63, 1.65|1.54, 1.63, 1.73|
|Three swaps: worst second, %|98.0, 97.9, 97.9|97.9, 96.6, 97.5|
|Its control, %|98.8, 98.4, 98.3|98.3, 96.9, 98.9|
|Three swaps: longest gap, ms|9.7, 10.1, 12.5|11.2, 26.4, 12.5|
|Its control, ms|14.2, 14.8, 15.8|12.3, 26.8, 10.1|
|Three swaps: longest transaction, ms|41, 47, 42|42, 52, 53|
|Each of the nine swaps, s|2.95–3.05|2.78–3.13|
|`restore`, s|0.35, 0.32, 0.40|0.46, 0.37, 0.37|
|Reads at full speed after its start, s|0.55, 0.61, 0.63|0.66, 0.43, 0.65|
|Longest pause of reads, ms|5.3, 15.8, 11.3|21.0, 14.7, 10.8|
|p99 of writes around the restore, ms|4.08, 4.03, 4.07|4.68, 5.20, 5.43|
|Its control, ms|5.66, 6.49, 6.28|6.23, 7.03, 7.19|
|1,000 connections: worst second, %; controls 99.5–99.7|82.8, 93.4, 95.7|96.9, 96.9, 96.4|
|Their longest transaction, ms|5,691, 1,840, 1,454|110, 108, 372|
|Their longest gap, ms|25.4, 36.6, 40.3|23.9, 22.1, 29.0|
|Their whole swap, s|10.54, 10.58, 10.53|2.68, 2.55, 3.28|
|Their p50 before it, ms|8.51, 8.68, 8.89|8.92, 8.73, 9.42|
|The relay's CPU time in that step, with the logins, s|88.2, 46.1, 44.2|21.3, 20.8, 24.4|
|That step's duration, s|25, 23, 22|16, 16, 17|
|Outage: mean TPS|7,973, 7,992, 7,937|12,000, 11,999, 12,000|
|Outage: worst second, %; controls 99.4–99.7|17.3, 15.8, 16.8|96.9, 92.8, 97.4|
|Outage: longest gap, ms|60.6, 61.1, 60.5|27.4, 61.2, 21.8|
|Time for which the virtual CPUs waited for the host in the whole run, s|13.6, 4.4, 5.5|15.7, 4.9, 24.4|

**Result.** The mean peak fell by 6%, and its p99 rose by 13%. Both were worse in each pair. The cause was not isolated. Servers now run
5 nice values below their agent, and lower with more runnable backends than cores, so on one saturated machine the clients and the other
nodes take CPU from backends that hold locks. But the two slow runs also waited longest for the host, and the shorter first step started
the peak 16–18 s after the load instead of 23–26 s.

The ranges of swaps and restores at 12,000 TPS overlap, apart from the p99 of writes around a restore. No client saw an error or a
disconnect. The runs did not verify the orders, and ended 1 s after the outage, so they do not show the catching up.

## The redesigns of the log's connections, compaction and the page path

Three alternating runs on an otherwise idle 32-core machine, of `release-comparison.sh` and of `restore.sh` with 3 GB, 5,000 reads a second,
12,000 TPS, TLS and 0.5 ms round trips. They measure all changes together.

||7bc6534|6d87b5e|
|---|---|---|
|Time for which the virtual CPUs waited for the host, s|4, 4, 195|2, 157, 5|
|Peak TPS|33,145, 34,831, 27,787|37,417, 37,276, 32,935|
|Worst second of each run's three swaps at 12,000 TPS, %|97.9, 98.1, 94.5|96.8, 93.6, 97.5|
|Worst second with 1,000 connections, %|97.0, 96.5, 95.9|96.9, 96.0, 95.2|
|Their longest transaction, ms|105, 95, 110|104, 131, 182|
|Restore: reads at full speed, s|6.39, 2.26, 3.45|1.92, 2.93, 1.80|
|Loading about 425,000 hot pages, s|6.7, 2.7, 3.6|2.3, 3.1, 2.0|
|Worst second of reads, %|65.7, 61.3, 49.3|76.0, 46.3, 70.8|
|The parent's worst second, %|63.7, 70.0, 52.7|62.1, 39.6, 64.2|

The peak was higher in each pair. The restore was faster in the two pairs in which the new build had its CPUs. No client saw an error, and the
restore runs verified all orders.

The parent's dip is as deep with both builds, so the guess that warming's higher priority on the page servers would cause one is not
confirmed. Its cause is not isolated. The parent, the warming server, the page servers and the link emulator share these cores, and
the warming's 2–3 GB and the parent's commits pass through the same emulator.

## From 204a753 to cd45a373

Three alternating runs of 5 s on one idle 32-core machine, with 300 MB of orders through a gateway. The second run of 204a753 and the third of cd45a373 had CPU steal.

|TPS|204a753|cd45a373|
|---|---|---|
|128 pipelined clients|34,500, 31,238, 31,201|31,585, 33,934, 30,828|
|The same with TLS|28,904, 24,262, 27,955|26,923, 27,881, 26,192|
|128 clients, one statement at a time|28,699, 24,961, 29,280|22,969, 24,141, 22,569|
|The same with TLS|14,013, 11,676, 13,216|14,808, 14,534, 13,713|
|One client|1,133, 1,139, 1,251|1,142, 1,265, 1,197|

Only the third row is clearly worse. We expected new work in the shim for each statement, but on 16 cores it took 4.8% of the samples against 4.7%, at equal
rates. The cores were idle for 25% instead of 22%, which pointed to the scheduler. We then suspected the backends' nice values, but the cause is the
weight of their [one session](cpu-shares.md#beside-other-programs). On the idle machine, 9d1ff34a ran that row three times in turn for each nice value of the agents' autogroups:

|Nice value|TPS|
|---|---|
|0, the default|24,836, 26,180, 25,899|
|−10|30,412, 31,823, 31,329|
|−19|33,085, 32,334, 30,172|

## From 0.2.0 to 0.3.0

**Method.** Release builds of 98a1a788 (0.2.0) and 3c62d63f ran alternately, three times each, on one otherwise idle 32-core AMD EPYC virtual machine.
The replicas' benchmark ran five times each on another such machine, with the slightly earlier ce68a4d1.

```sh
benchmarks/release-comparison.sh
LARGE_ROWS=300000 CASES='scattered update' benchmarks/revert.sh
python -m benchmarks.replicas speed --systems Branchline --round-count 1 --seconds 3
```

|Measure|98a1a788|3c62d63f|
|---|---|---|
|12,000 TPS from 64 clients: p50, ms|1.45, 1.56, 1.76|1.48, 1.59, 1.63|
|The same: p99, ms|3.21, 4.03, 4.81|3.75, 3.75, 4.21|
|Peak of 128 pipelined clients, TPS|32,850, 35,484, 31,158|36,375, 33,907, 34,822|
|The same, one statement at a time|23,761, 25,672, 23,462|25,813, 24,983, 23,905|
|Three swaps: worst second, %; controls 99.2–99.5|98.2, 97.8, 97.6|97.5, 97.2, 98.0|
|Three swaps: longest gap, ms|16.5, 11.9, 12.9|17.1, 15.7, 11.7|
|Three swaps: longest transaction, ms|56, 41, 59|52, 63, 63|
|Each of the nine swaps, s|2.34–2.69, and once 5.56|2.42–2.60|
|`restore`, s|0.35, 0.32, 0.46|0.60, 0.38, 0.39|
|Reads at full speed after its start, s|0.55, 0.47, 0.59|0.62, 0.50, 0.55|
|The parent's worst second, %|97.9, 99.2, 98.5|99.3, 98.9, 98.9|
|`revert` of 10,000 scattered rows: dry run, s|1.82, 2.02, 1.94|1.85, 2.00, 1.83|
|The same, applied, s|1.17, 1.31, 1.41|1.46, 1.31, 1.50|
|`revert` of an update of 300,000 rows, which took 2.3–2.4 s, s|6.74, 6.96, 7.37|6.99, 7.16, 6.97|
|Write TPS during it, of 12,000 offered|8,161, 7,997, 8,008|8,673, 8,326, 8,613|
|Time for which the virtual CPUs waited for the host, s|3.6, 1.5, 15.0|0.9, 3.0, 4.7|

|Replicas, beside 12,000 write TPS|98a1a788|ce68a4d1|
|---|---|---|
|A read on a replica: p50, ms|1.82, 1.91, 1.82, 1.98, 1.82|2.03, 1.94, 2.25, 2.21, 2.00|
|The same: p99, ms|23.3, 8.3, 6.9, 6.2, 7.7|8.0, 7.0, 9.7, 8.6, 8.1|
|Reads a second of one replica|2,469, 3,110, 2,562, 2,749, 2,957|2,661, 3,636, 3,056, 2,149, 2,500|
|Reads a second of four|10,274, 12,414, 10,902, 9,153, 10,941|10,364, 10,599, 10,494, 9,704, 11,648|
|Worst second of reads at 60% load through a swap, %; controls 98–99|97, 89, 97, 97, 97|99, 80, 79, 73, 75|
|The same through the loss of a replica's agent, %|79, 63, 66, 89, 64|77, 46, 49, 52, 62|
|Its control, %|99, 83, 99, 98, 99|91, 83, 94, 85, 83|
|Time for which the virtual CPUs waited for the host, s|7.7, 1.4, 0.7, 1.4, 0.6|0.8, 0.8, 0.9, 0.7, 0.4|

**Result.** Steady writes, swaps, restores and reversals are no worse beyond these runs' noise, and neither is the replicas' peak rate. Three measures of replicas are worse:

- Reads through a swap of the primary had a worst second of 73–80% in four of five runs, against at least 89%.
- A read's p50 was higher in each pair. The median rose by 0.2 ms, or 12%.
- The worst second through a replica's loss was lower in each pair, but so was its control, which follows a peak of writes.

Their causes were not isolated. No client saw an error, and each reversal restored the table's checksum. The runs are short, did not verify the orders, and only the
reversals had a network delay.

An earlier comparison, of 60dd6cd6, ran all three commands three times while the virtual CPUs waited for 5–613 s a run. It suggested that one replica's peak rate
had fallen, by 8–22% in each pair, which the five quiet pairs did not confirm. Its worst seconds of reads through a swap were 86, 61 and 97%, against 98, 95 and 82%.
