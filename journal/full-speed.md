# Full speed beside replicated PostgreSQL

## Problem

Beside 12,000 TPS, 8 readers got about 60% of the baseline's rate in 0.1.0 (`d60ba0d`; the baseline is `3434293`). Later commits added
work to every transaction, such as session reports and the output gate, without a measurement. No benchmark compared with a stock server
of the same durability.

All figures are from 32-core AMD EPYC virtual machines that ran nothing else, with release builds, 300 MB of data, the `s3` latency and no
TLS. Commits alternated three times, each time on a new cluster. Runs lasted 2 or 3 s, so differences under about 10% are noise.

## Readers waited for the writers' commits

I suspected the gateway's packing of connections onto few threads. That was wrong: direct connections had regressed too. Their p50 had
improved from 0.20 to 0.14 ms, while their p99 rose from 0.6 to 2.0 ms, which is about one commit. So a minority of reads waited for the log.

With [pipelined commits](pipelined-commit.md), a flush does not imply durability. A transaction without an XID can flush a record of its
own, such as a logical message, so the shim waited for the quorum if such a transaction's last record was flushed. But a `SELECT` that prunes a
page also writes a record, and at 12,000 TPS another session flushes every 83 µs.

|Option|Verdict|
|---|---|
|Wait only if this process called `fdatasync`|Wrong: `XLogFlush` makes no call if another process flushes the record first|
|Wait only in known SQL functions|Misses extensions that call `XLogFlush`|
|Skip the wait if the last record is a pruning on access or a hint|Chosen. Its header is in the WAL buffers, and an unreadable header still waits|

The last record can hide an earlier flushed one, so [each explicit flush now waits by itself](pipelined-commit.md#explicit-flushes).

|Commit|Gateway, reads/s|Its p99, ms|Direct, reads/s|Its p99, ms|
|---|---|---|---|---|
|Baseline|20,170, 21,603, 22,217|0.86, 0.80, 0.77|35,394, 36,097, 37,518|0.59, 0.58, 0.55|
|0.1.0|11,250, 13,150, 13,668|2.67, 1.89, 1.83|23,495, 23,169, 24,292|1.91, 2.11, 2.01|
|`59178ef` with the fix|20,078, 19,541, 20,153|0.97, 0.94, 0.94|34,492, 33,369, 34,339|0.64, 0.67, 0.60|
|On a noisier host: the fix's parent, `027bc88`|12,698, 10,798, 9,352|2.05, 2.95, 3.56|23,273, 20,214, 19,502|1.73, 2.02, 2.14|
|There, with only the fix, `2b7289c`|15,913, 16,741, 19,793|1.58, 1.40, 0.99|34,571, 37,093, 38,754|0.74, 0.86, 0.51|

By itself the fix gives 1.55 times the median rate through the gateway, and 1.84 times directly. Reads remain 7% and 5% below the baseline's.
The writers beside them have a p50 of 1.7 to 1.8 ms through the gateway, against the baseline's 2.2 to 2.4.

## Changes since 0.1.0

`bench run` with the same client program on both. The host withheld 220 CPU seconds during the last round; its affected figures are in parentheses.

|Measure|0.1.0|`59178ef` with the fix|
|---|---|---|
|128 pipelined clients, gateway, TPS|33,906, 32,372, 31,345|33,879, 34,416, (12,250)|
|The same, direct|36,730, 34,519, 35,145|37,135, 38,665, (14,868)|
|128 statement-at-a-time clients, gateway|19,080, 17,043, 17,419|17,210, 17,877, (6,688)|
|The same, direct|34,800, 34,470, 34,590|32,544, 37,498, (13,265)|
|p50 at 12,000 TPS, gateway, ms|1.68, 1.61, 1.61|1.74, 1.72, (2.17)|
|The same, direct|1.39, 1.42, 1.34|1.47, 1.36, (3.14)|
|Worst second of three swaps, 200 writers, %|98.6 98.5 98.4, 98.4 98.7 98.4, 98.1 98.1 98.6|99.0 99.2 99.0, 98.7 99.0 99.0, 98.4 98.7 98.8|
|Its control|99.7, 99.4, 99.5|99.7, 99.6, 99.6|
|Longest time without a commit, ms|12.1 15.0 15.4, 15.3 10.9 14.8, 17.2 16.4 13.1|8.4 8.2 9.6, 12.6 10.2 9.0, 14.7 13.3 11.0|

Throughput did not change measurably. The gateway's p50 may have risen by 0.1 ms. In one profile of each with statement-at-a-time clients, the shim's
CPU rose from about 19 to 32 µs for each transaction, of 570 in the backends. Its largest function takes 4 µs: `find_table_in`, which searches again for a
hash table that PostgreSQL has not created, such as that of sequences. I left it.

## The peer

`ROUNDS=1 SECONDS_PER_RUN=3 benchmarks/full-speed.sh` at `2b7289c`, three times. The peer has two standbys with `ANY 1 (*)` on the same disk, direct
connections, and default `full_page_writes`. Its checkpoint precedes the runs by under a minute, so it writes more page images than in a long run.
Earlier stock servers of `bench run` had 1 MB WAL segments, and now have PostgreSQL's 16 MB. I did not measure that change.

|Measure|Gateway|Direct|Peer|Gateway over peer|
|---|---|---|---|---|
|8 readers beside 12,000 TPS, reads/s|15,913, 16,741, 19,793|34,571, 37,093, 38,754|43,350, 49,993, 48,644|0.37, 0.33, 0.41|
|Transaction p50 at 4,000 TPS, ms|1.78, 1.61, 1.44|1.38, 1.35, 1.21|1.74, 1.85, 1.69|1.02, 0.87, 0.85|
|128 pipelined clients, TPS|30,201, 30,699, 31,480|34,504, 36,889, 36,406|21,633, 20,819, 20,884|1.40, 1.47, 1.51|
|128 statement-at-a-time clients|17,495, 17,325, 14,905|32,673, 30,905, 31,516|18,633, 17,752, 18,661|0.94, 0.98, 0.80|
|One hot row, 16 clients, no link delay|1,228, 1,225, 1,235|1,268, 1,280, 1,243|966, 1,086, 966|1.27, 1.13, 1.28|
|sysbench `oltp_read_write`, all on five cores|983, 763, 858|1,904, 2,066, 1,819|1,651, 1,732, 1,525|0.60, 0.44, 0.56|
|Index scan of 255,000 rows, cache of 1/8: ascending, ms|430, 350, 434|671, 514, 552|299, 204, 231|1.4, 1.7, 1.9|
|Descending|3,869, 3,737, 3,593|3,613, 3,745, 3,826|178, 169, 189|22, 22, 19|
|Random|29,897, 30,045, 30,621|26,726, 29,251, 28,102|897, 1,249, 925|33, 24, 33|

The descending and random scans take 100 to 135 µs for each expected miss, which suggests one synchronous request for each. The peer's misses hit the
operating system's cache. [index-prefetch.md](index-prefetch.md) has the remedy.

## Statement-at-a-time clients

The gateway gives 47% to 56% of the direct rate, against a target of 80%. A system-wide profile at 18,300 TPS, in µs for each transaction of 12 messages:

|Gateway, kernel|Gateway, own code|Backends, kernel|Backends, user|Clients|Idle|
|---|---|---|---|---|---|
|312|31|247|326|129|512|

Waking and switching tasks (`_raw_spin_unlock_irqrestore`, `finish_task_switch`) take 337 µs across all processes. This agrees with the
[minimal relay](gateway-forwarding.md): the hop is the cost. No thread setting came near the target, so the defaults stay.

|Threads, utilization limit|128 statement-at-a-time clients, TPS|8 readers, reads/s|
|---|---|---|
|8, 60% (default)|18,940, 18,342, (12,337)|20,163, 20,252, (6,497)|
|16, 30%|19,143, 19,780, (13,621)|19,112, 19,579, (18,626)|
|8, 60%, `pin_threads`|15,874, 17,369, (15,154)|20,032, 20,685, (19,044)|

On five cores the default is 2 threads, which compete with 32 backends and 32 clients. More threads help sysbench a little, but do not reach 90% of the
peer. These runs had `SIZE_MB=100 CACHE_MB=1000` and a quieter host. The default is unchanged, because I did not measure their cost to other workloads.

|Threads, utilization limit|Gateway, TPS|Peer, TPS|Median ratio|
|---|---|---|---|
|2, 60%|1,297, 1,193, 1,098, 1,165, 1,122, 1,184|1,860, 1,714, 1,899, 1,814, 1,813, 1,945|0.63|
|5, 60%|1,286, 1,065, 1,435, 1,334, 1,226, 1,229|1,829, 1,294, 1,961, 1,893, 1,655, 1,769|0.72|
|16, spread|1,305, 1,214, 1,354, 1,304, 1,177, 1,221|1,742, 1,825, 1,821, 1,843, 1,624, 1,478|0.73|

[Socket loans](socket-loans.md) and [local gateways](local-gateway.md) later removed the hop.

## Direct readers

They reach about Neon's cited rate, not 1.2 times it, and 80% of the peer's. The designs tried are the fix of their commit wait, above, and
a cheaper session report, which [gained nothing](socket-loans.md). A profile of the 8 readers' backends at `f467882`, beside 8,300 TPS on a busy machine:

|PostgreSQL|Kernel|libc|The shim|
|---|---|---|---|
|52%|41%, over half of it in task switches|4%|2%|

So a shim that cost nothing would gain about 2%. The limit is PostgreSQL's own work, and two wakeups for each read. Those seem to depend on
the machine's state more than on the code: that busy machine gave 49,700 reads a second, against 30,000-35,500 on an idle one. We did not
find why the peer's are cheaper.
