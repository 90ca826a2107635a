# Restores and lost machines at 52 GB

## Method

`benchmarks/restore-workloads.sh` on 30 virtual machines with TLS: 3 compute hosts and a client with 8 cores; 8 page servers,
3 log servers and 2 gateways with 4; 3 controllers and 10 MinIO servers with 2. Their traffic passes through tunnels that use
their own cores, and speeds vary over minutes. Eight TCP streams into a compute host carried 372 MB/s. A *bound* is the bytes
that warming received, divided by that rate.

One database of 52 GB held the tables of all workloads: 30 GB of orders, 16 GB of pgbench, 4 GB of sysbench and 2 GB of the
TPC-C-like mix. Release 0.1.0 ran as a second deployment on the same machines, with its own copy. The cache was 10 GB, or
22 GB for the largest hot sets. The new code was measured as it was written, and the page servers kept the first build
with replicas.

Readers offered 5,000 reads a second over 96 connections, beside 96 writers. The parent's limit was 8,200 to 9,500 reads a
second at 3,000 TPS. In the controls, its p99 was 10 to 26 ms, but up to 45 ms with 16 GB or more of orders.
Targets were 25 s old. The first correct read is
that of one further connection, so another may have come sooner. No client saw a wrong answer, and none saw an error or lost
its connection except in failovers. Only the order workload checks its answers.

## Restores

Runs with a standby alternated with 0.1.0. Those without one followed. A dash means that full speed was not held.

|Workload and hot set|Build|First correct read, s|Full speed, s|Longest pause of reads, ms|Parent's worst second, %|Its control, %|
|---|---|---|---|---|---|---|
|Orders at 2,000 TPS, 3 GB|Standby|0.78, 0.68, 0.65|2.03, 0.85, 1.06|50, 20, 27|98.2, 98.0, 98.2|98.2, 98.0, 97.5|
||None; bound 5.6-6.0 s|1.03, 1.07, 1.02|9.17, 6.33, 6.49|29, 58, 113|98.0, 96.7, 97.1|97.4, 97.2, 98.4|
||0.1.0; bound 5.1-5.2 s|4.22, 3.79, 3.76|6.39, 6.32, 7.51|98, 119, 139|96.4, 95.5, 98.0|96.2, 97.7, 98.0|
|The same as a page server is paused|Standby|0.62, 0.77, 0.76|1.29, 1.10, 0.74|33, 41, 35|98.1, 95.0, 93.9|97.4, 95.3, 95.2|
||None; bound 5.3-5.7 s|1.62, 1.59, 1.60|5.15, 6.60, 1.71 (a)|33, 142, 69|94.2, 95.0, 96.7|98.1, 97.6, 89.8|
||0.1.0, not alternated|5.89|12.83|1,044|5.6|96.5|
|The same, with a target 20 minutes old|Standby (b)|0.77|0.92|11|96.9|98.0|
|Orders, 15-16 GB|Standby|0.79, 0.81, 0.78, 0.90, 0.84|-, -, -, -, -|69, 17, 29, 24, 22|97.7, 97.8, 97.7, 95.8, 97.0|95.8, 98.2, 95.0, 87.6, 95.3|
||None|0.94|Over 45|154|96.2|95.8|
|The same at 2,500 reads a second|Standby|0.93, 0.72, 0.62|1.41, 0.79, 0.67 (a)|34, 21, 26|94.0, 97.0, 96.2|98.0, 96.9, 96.4|
|Orders, 1,500 reads a second of all 30 GB|None|0.99, 0.93|Not within 3|37, 33|95.0, 97.6|96.6, 98.4|
|pgbench at 400 TPS, 2-2.6 GB|Standby|0.90, 0.59, 0.71|0.78, 0.65, 0.75|27, 23, 14|94.9, 95.9, 94.4|94.8, 94.7, 96.1|
||None; bound 0.5 s|0.89, 0.67|0.97, 0.73|28, 27|95.8, 93.7|95.6, 96.4|
||0.1.0|1.45, 1.54|1.45, 1.50|71, 26|94.6, 94.9|96.1, 95.3|
|pgbench, 14.6 GB|Standby|1.41, 0.72, 0.81|1.70, 3.09, 2.25|19, 72, 75|93.2, 91.3, 88.8|94.4, 95.5, 95.2|
|Procedures at 800 TPS, 1.9 GB|Standby|0.64, 0.73, 0.76|0.67, 0.71, 0.78|23, 9, 21|97.8, 97.8, 98.2|97.1, 96.3, 96.0|
||None; bound 0.5 s|1.02, 1.02|2.17, 2.63|53, 30|97.6, 98.3|97.1, 96.0|
||0.1.0|1.70, 1.55|1.61, 1.79|69, 59|97.3, 97.5|96.5, 97.1|
|Statements at 300 TPS, 1.9 GB|Standby|0.72, 1.09|3.29, 1.57|71, 13|95.9, 94.5|94.8, 94.6|
||None; bound 0.5 s|0.87|2.59|23|95.4|90.3|
||0.1.0|1.60|1.59|36|95.9|95.3|
|sysbench at 120 TPS, 3.8 GB|Standby|0.70, 0.69, 0.67|0.70, 0.74, 0.71|27, 12, 18|77, 71, 78|78, 83, 79|
||None; bound 4.7 s|0.92, 0.77|7.47, 5.22|11, 23|80, 76|73, 62|
||0.1.0|4.41, 4.04|7.49, 7.78|258, 383|78, 74|76, 73|

(a) The last run's control had a p99 of 44-46 ms, which lowered the bar. (b) The standby was a minute old, and had 18 of 32
sampled pages. For pgbench, procedures and statements the worst seconds are relative to their own arrivals. sysbench does
not log arrivals, so its figures mostly show their randomness.

## Lost compute hosts

The primary's agent is killed under the order workload, with 3 GB hot.

|Build|Pause of writes, s|Writes hold 90% from, s|Writes in the next seconds, % of the rate|
|---|---|---|---|
|Standby|2.24, 2.21, 2.23, 2.22|Not within 8, 1.96, 2.13, 1.98|59, 165; 101, 235; 65, 163; 96, 216|
|None|3.34, 2.87, 3.99|4.00, 4.26, 3.91|26, 90, 113; 1, 46, 90, 112; 100, 121|
|0.1.0|3.20, 3.30|7.75, 5.01|22, 60, 75, 74, 93; 18, 75, 90, 97|

A sliding second can begin inside the pause, because clients then work off their backlog. Without a standby, writes
never stopped again once they had resumed. first-touch.md has the stalls that follow some promotions.

## 300 GB in proportion

1 GB hot, on one 4-core machine with emulated links of 4 ms and 1,365 kB/s, which is 1/300 of 400 MB/s. Writers ran at 40 TPS.

|Readers|Standby|`restore`, s|Result|
|---|---|---|---|
|50 a second|No|1.55|Full speed after 510 s, against a bound of 499 s. Reads paused for up to 1.9 s|
||Yes|0.88, 0.89, 0.80|All 50 a second on average. Full speed after 10.65, 0.89 and never: worst seconds were 88, 90 and 82%, and the controls' 92, 90 and 90%|
|2 in a closed loop|Yes|0.76, 0.63, 1.28|90, 90 and 91% of the parent's 184 a second over 21 s, so 90% was not held|

In the closed-loop runs, 66 to 76 of 133,000 pages crossed the link. The machine was too noisy to show more than that. The
first attempt slowed the links right after the load: the pending flushes then timed out for ever, and ingest stopped.

## Misses without a standby

- **Small or compressible hot sets** miss 1.2 times the bound, because the start alone takes 0.7-1.0 s. The 1.9 GB of the
  TPC-C-like mix are 180 MB on the wire, and took 4 s to load. That was not profiled; decompression and new memory are the
  candidates.
- **Full speed is no sooner than on 0.1.0,** and for that mix it is later. 0.1.0 loaded the orders in 6.9-7.7 s and kept the
  readers away for 3 s. Now loading takes 10.5-11.6 s beside their demand reads, and answers are correct 3 s sooner.
- **The first correct read after a page server is paused** takes 1.6 s. The likely cause is that a host without a server of
  the database does not ping its page servers yet: it starts within 0.5 s, and allows the first ping 0.5 s.
- **With 16 GB hot** the rate was back after 35 s, but the p99 stayed above twice the control's for the whole 55 s.
