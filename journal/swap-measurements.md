# Earlier measurements of swaps

[performance.md](../docs/performance.md#swaps) has the current figures, and defines the terms and the setups. These runs are of earlier builds,
and the first of cb91853 or before.

## Large databases, and one idle machine

On separate machines, with a 14 GB cache. No client saw an error or lost its connection. The targets are a worst second of
95% or within 2 points of a lower control, never under 90%, and a longest gap of 30 ms. The first row's command is:

```sh
branchline bench run --writers 128 --write-rate 3000 --readers 8 --read-rate 200 --check-freshness --warmup 75s \
  --duration 50s --no-verify --event 'branchline swap orders' --event-count 20 --event-gap 5s
```

The [other workloads](../docs/workload.md#other-workloads) had 96 clients, at 70% of their closed-loop rate. Each of their seconds is
compared with its own arrivals, apart from sysbench's.

|Workload|Swaps|Worst second, %|Its control, %|Longest gap, ms|Whole swap, s|
|---|---|---|---|---|---|
|Orders, 51 GB, 3,000 TPS|20|91.5–97.8, median 96.3: **missed** three times|97.5|18–78, median 29: **missed** nine times|28–49|
|The same with 256 writers at 6,000 TPS, and no readers|3|96.4, 95.5, 93.5: **missed** once|96.6|33, 43, 53: **missed**|31–36|
|`procedures`, 16 GB, 1,100 TPS|5|93.9, 88.3, 94.4, 91.1, 89.8: **missed** twice|90.1|42–85: **missed**|16–25|
|`statements`, 16 GB, 1,000 TPS|5|87.0, 90.7, 92.1, 91.0, 82.2: **missed**|96.4|42–51: **missed**|16–25|
|`pgbench`, 18 GB, 1,600 TPS|6|95.8, 95.0, 92.4, 94.3, 77.6, 93.6: **missed** four times|95.4|48–66: **missed**|15–18|
|`sysbench`, 17 GB, 370 TPS|4|71.8, 78.3, 82.0, 74.8: **missed**|82.0|32–242: **missed**|29–32|

[The journal](swap-stalls.md) has the profiles. Release 0.1.0 was [compared](epoch-handover.md#measurements) there only at 2 GB.

`release-comparison.sh` with 6d87b5e, on one idle machine. No client saw an error.

|Orders|Swaps|Worst second, %|Its control, %|Longest gap, ms|Longest transaction, ms|Whole swap, s|
|---|---|---|---|---|---|---|
|200 writers, 1 GB, 12,000 TPS|9|96.8–98.4, and 93.6 in a run with CPU steal: **missed** once|98.2–98.8|8–41|78|2.8–3.1|
|1,000 writers, 20 MB, 2,000 TPS, TLS, `--link-delay 2ms`|3|96.9, 96.0, 95.2|99.1–99.6|36, 29, 29|104, 131, 182|2.4–2.6|

## With TLS and round trips

[`swap.sh`](../docs/swap.md#benchmarks) `--round-count 1 --swap-count 3 --warmup-seconds 3 --control-seconds 2` with c056782, on one idle machine.
That is a short run: three swaps, without alternation. The first two rows had 32 cores, and the others 8 to 16. No transaction failed in these rows.

|Row|Round trip, ms|TPS|Worst second, %|Worst control, %|Longest gap, ms|204a753, %|
|---|---|---|---|---|---|---|
|`orders`|0.5|12,000|95.6, 97.1, 97.3: **missed** once|99.4|17–23|87.6, 96.3, 96.6|
|`saturated`|0.5|5,900–7,600|65.5, 66.5, 72.2: **missed**|95.1|27–33|81.8, 84.4, 87.7, at 5,400 TPS|
|`pgbouncer`|2|2,000|66.0, 78.1, 81.2: **missed** once|70.2|67–72||
|`procedures-90`|0.5|1,400|87.4, 88.3, 92.0: **missed** twice|94.2|31–41||
|`statements-70`|0.5|820|94.5, 96.1, 97.6|97.7|39–44||
|`sysbench-70`|0.5|650|79.6, 82.7, 82.7: **missed**|91.5|26–30||
|`large`, with 2 GB|0.5|3,000|98.2, 98.5, 98.6|98.8|13–38||
|`sparse`|2|3,000|95.5, 95.7, 96.2|98.9|21–27||
|`bulk`|0.5|3,000|97.4, 97.4, 98.3|98.6|18–23||
|`hot1`|0.5|160|75.1, 87.3, 92.5: **missed** twice|97.0|33–43||
|`hot1`|2|70|91.3, 91.6, 95.2|95.7|55–62||
|`hot10`|0.5|1,300|64.2, 75.1, 83.2: **missed**|94.6|45–54||
|`hot10`|2|690|82.3, 90.4, 95.7|59.7|70–79||

A later commit removed a [likely cause](backend-warming.md#planning-ahead-again) of the `saturated` result, which has not been measured since.
`pgbouncer` had transactions of up to 3.7 s. `connections-2000` has no result on one machine.

On [15 separate machines](swap-stalls.md#2000-connections-on-separate-machines) with TLS and 1.3 ms round trips, d4f028b ran ten swaps for each row,
at 4,000 TPS on 50 MB. No client saw an error or lost its connection. The target for the longest wait is 150 ms.

|Connections|Worst second, %|Its control, %|Longest gap, ms|Longest wait, ms|Whole swap, s|
|---|---|---|---|---|---|
|2,000|95.3–97.3|98.9|17–42: **missed** once|50–81, and 186: **missed** once|7.2–9.9|
|200|91.8–97.7: **missed** six times|97.2|21–49: **missed** four times|18–43|2.6–4.4|

## Other workloads on one machine

Without TLS or link delay, at 70% of each release's closed-loop rate, with 64 clients and 0.5–1 GB. Each second is compared with its
own arrivals, and for sysbench with the mean rate. The target is 97%.

|Workload|Worst second, %|Its control, %|Longest gap, ms|Release 0.1.0, alternately: %; ms|
|---|---|---|---|---|
|`procedures`, 5,200–6,000 TPS|98.1, 99.0, 98.8|99.1–99.2|13, 10, 14|94.8, 97.2, 95.5; 21–25|
|`statements`, 4,100–4,700 TPS|95.7, 96.0, 97.2: **missed** twice|98.4–99.3|13, 15, 11|96.7, 95.6, 95.4; 22–23|
|`pgbench`, 8,500–10,300 TPS|96.1, 95.7, 95.8: **missed**|99.5–99.7|18, 19, 24|97.9, 98.8, 98.5; 13–16|
|`sysbench`, 5,900–6,800 TPS|94.5, 96.8, 95.0: **missed**|97.2–98.1|22, 10, 14|97.9, 95.0, 96.7; 22–23, at 3,400 TPS|

Closed loops are compared with the control's mean rate. The target is 90%, and 95% for short transactions.
Every swap finished without a client error. Some rows shared the machine; [the journal](swap-drain.md) has the details.

|Workload|Worst second, %|Its control, %|Whole swap, s|Release 0.1.0, alternately|
|---|---|---|---|---|
|One hot row, 64 clients|67, 83, 85: **missed**|89, 98, 98|1|Not finished with `--timeout 12s`|
|The same with `--link-delay 4ms`|95, 91, 95|98|6–7|Not run here|
|Ten hot rows, 200 clients|80, 76, 72: **missed**|94, 95, 97|2|Not finished with `--timeout 12s`|
|The same with `--link-delay 4ms`|75, 81, 81: **missed**|93, 91, 89|17–23|Not run here|
|Four saturated CPUs, 200 clients|57, 84, 42: **missed**|89, 91, 91|1–2|89, 91, 81%|
|Short transactions beside 110 long ones|94.2, 97.2, 95.7: **missed** once|97.5, 98.0, 98.6|15–20|88.2, 93.6, 93.4%, and not finished with `--timeout 12s`|
|Short transactions beside a pool with unpredictable long ones; one run on 8 cores|82: **missed**|96|46|Not finished with `--timeout 45s`|

If the new host is killed during the switch, commits stop for 2.2 s, and if it hangs, for 2.8 s (`swap-faults.sh --link-delay 4ms`
on 8 cores, four runs each).

## The causes of those misses

|Row|Cause|Evidence|
|---|---|---|
|`saturated`, 66-72%|Probably the [first check of warmed plans](backend-warming.md#planning-ahead-again)|76-85% since its removal. 204a753 has 83-85%, at three quarters of the rate|
|`pgbouncer`, 66-81% and 3.7 s|The benchmark. PgBouncer opens one server connection at a time, so the open loop began with a backlog|Latency grew from the first second, before any swap. With the pool filled first, the same swap code had 93.6-96.5% and at most 104 ms, on a loaded machine at 0.5 ms|
|`sysbench-70`, 80-83%|At least partly the benchmark. Random arrivals were compared with their mean|At 390 TPS a second deviates by 5%. Worst seconds were 88% and 91%, and the timeline had no dip at the switch. The script now logs its arrivals|
|Hot rows, 64-96%|Probably the four cores that all but the agents shared|Their dips coincided with the [preparation of backends](swap-readiness.md#spreading-the-preparations). On 32 cores they have 90-93%, which for ten rows is the [computed limit](swap-drain.md#why-ten-hot-rows-cannot-reach-92) of 90.5%|

We suspected the backends' [nice values](cpu-shares.md) for `saturated`. On a loaded machine, one of an agent's two cores was idle for 4-35% of the time
while the other never was, and for 0-6% without those values. But on the idle machine, the row had 78.2, 85.4 and 89.0% without them and 79.2, 82.2 and 87.8% with
them, at the same rate. So the policy stays.

Filling the replacement's shared buffers is still not built. In a saturated server's first 700 ms, the shim and its system calls took 3.7 more points
of the CPU than later, which includes the checks of warmed plans. So it would gain under 3 points there, and needs a lock on each relation.

## Next steps

- `saturated` is not at its limit. A gap of 30 ms, and refilling 200 half-finished transactions, cost about 4.5% at 7,000 TPS, and 15% is lost. Most worst seconds
  contain the switch. On a loaded machine, the first 500 ms after it ran at 62-82%, and a profile showed no function that explains it. Trace the run queues there,
  with and without staggered admission.
- One hot row is 2-4 points under 204a753 in three swaps, and the spread build was above it. That needs more swaps.
- Run twelve alternating swaps for each row, also at 2 ms, with sysbench's new arrivals and with 50 GB.
