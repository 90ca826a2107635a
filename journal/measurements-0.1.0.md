# Measurements up to release 0.1.0

Every run behind that release, at the commits named. [performance.md](../docs/performance.md) has the current figures.

Unless a section says otherwise, figures come from one 32-core AMD EPYC virtual machine that runs the whole cluster and
the clients on one disk, with the `s3` object-store latency and the [order workload](../docs/workload.md) at 12,000 offered TPS
through a gateway. "Idle" or "quiet" means that the machine ran nothing else, and "busy" that builds and tests ran beside
the benchmark. Its host had other tenants in both cases. Each cell lists every run, and each section names its commit. The
scripts are in `benchmarks/`; run them after `cargo build --release`.

|Topic|Sections|
|---|---|
|The main job|[Restore](#restore), [starts](#starts), [swaps](#swaps), [branch creation](#branch-creation), [churn](#branch-churn-and-cleanup)|
|Steady state|[Commits](#commits), [gateway](#gateway), [TLS](#tls), [bulk work](#bulk-work), [page servers](#page-servers), [page store](#page-store)|
|Failures|[Faults](#faults)|
|Scale|[Separate machines](#separate-machines), [controller](#controller), [40 TB](#metadata-of-40-tb), [cost model](#cost-model-for-100-tb-at-50000-tps)|
|History|[Baseline](#baseline)|

## Restore

`DURATION=6s benchmarks/restore.sh` on a 32-core AMD EPYC virtual machine that ran nothing else, with the `s3` latency, the
parent at 12,000 TPS, 8 readers and a 6 GB cache. `WARMING_WAITS="default default default"` repeats the restore. Every
run is listed. The roofline for 4 GB is about 1.2 s: 17 core-seconds over 9 connections with a thread at either end, and
0.2 s for the start.

|Database|Commit|Time to full speed, s|Target|Parent's worst second (95%)|Parent's p99 over its control (2x)|
|---|---|---|---|---|---|
|1 GB (`SIZE=1GB`)|`6179616`|0.79, 1.20, 1.05|3|99.4, 99.4, 99.2%|1.5, 1.5, 1.6|
|4 GB, all hot|`d9780d4`|2.37, 2.36, 2.02, 2.20, 2.08, 2.21|3|98.9, 99.0, 99.2, 96.5, 98.3, 98.8%|1.4, 1.2, 1.5, 1.1, 1.4, 2.1: missed once|
|The same, alternated with it|`97e2122`|3.92, 2.62, 2.98, 2.89, 2.75, 2.80||98.7 to 99.0%||
|The same, on a starved host|`6179616`|5.04, 3.37, 3.39|3: missed|98.0, 99.0, 94.9%: missed once|2.1, 1.2, 1.2: missed once|
|That, with `--max-warming-wait 0s`|`6179616`|1.97, 4.42, 1.79|3: missed once|97.3, 95.1, 99.0%|2.0, 2.3, 1.8: missed once|
|16 GB with 4.8 GB hot (`SIZE=16GB`)|`6179616`|4.35, 2.67, 3.15|3: missed twice|88.3, 89.2, 88.0%: missed|2.01, 1.6, 2.2: missed twice|
|4 GB, layers only in the object store (`DURATION=9s`, `--set page_server.disk_cache_mb=256`)|`6179616`|4.47, unknown, 7.35|20|96.4, 95.7, 99.2%|1.6, 1.7, 1.6|

The unknown run had warmed after 8.7 s, and its traffic ended at 12.6 s without a second at full speed.

|Measure, 1 GB, `6179616`|Result|Roofline|Target|
|---|---|---|---|
|Time to LSN, 1 s back, ms|65.6, 23.0, 2.2, 71.4, 2.0|One request to a log server, or object reads once archived|20: missed in three|
|18 s back, from a restarted controller|267, 277, 212, 97, 150|Two or three object reads of 25 ms|300|
|The same time again|39.6, 5.4, 2.0, 1.7, 1.5||20: missed once|
|First read of a hot page after warming, ms|0.028 median, 0.089 p99||0.3|
|The same from a page server|0.261 median, 1.78 p99||0.3: the median meets it|

## Starts

`START_COUNT=5 benchmarks/start.sh` on the same machine, in three alternating rounds: median and range of 15 starts or 9
swaps, in ms. The times include about 35 ms that `branchline psql` takes on a running server. Stock PostgreSQL alone starts in
about 45 ms.

|Measure|`6179616`|`97e2122`|Target|
|---|---|---|---|
|First row from a stopped branch, 50 MB|155 (130–211)|140 (127–231)|150: missed|
|With 40,000 segment files in two other tables|159 (137–203)|153 (134–298)|150: missed|
|With 40,000 tables|182 (158–225)|1,540 (1,456–1,699)|150: missed|
|First row of a 20 TB table, whose 20,000 segments each backend opens|198 (181–226)|306 (294–395)|150: missed|
|Idle swap's pause with 40,000 segment files|10.1 (8.5–14.5)|10.4 (9.0–13.7)|25 median, 50 worst|
|Idle swap's pause with 40,000 tables|15.4 (10.9–25.2)|47.8 (38.7–60.8)|25 median, 50 worst|

## Swaps

`benchmarks/swap.sh` at `ddab0f1`, on an otherwise idle 32-core AMD EPYC: 12,000 offered TPS, 200 connections and two with
3 s transactions, a 1 GB cache for data that grows from 1.5 GB, and 20 swaps 10 s apart. The control is the 60 s before
the first swap, and the run continues for 60 s after the last. One run; all 4,487,758 orders were verified.

|Measure|Result|Control|Target|
|---|---|---|---|
|Worst sliding second|97.9%|98.4%|95%|
|Write pause|13.3 ms median, 17.5 ms worst||25 and 50 ms|
|Longest time without a commit|20.4 ms|14.9 ms||
|Commit p99 in the 10 s after a switch|4.3 to 6.7 ms, at most 1.26x|5.35 ms|1.5x|
|Errors, dropped connections, abandoned pauses|0||0|

|Each swap|In order|
|---|---|
|Worst second, %|97.9 97.9 98.1 98.2 98.3 98.4 98.5 98.3 98.2 98.2 97.9 98.2 98.1 98.4 98.1 98.0 98.2 98.1 98.0 98.3|
|p99 afterwards, ms|4.8 4.8 5.6 4.7 4.6 4.6 4.3 4.3 5.9 5.0 4.9 4.9 5.0 4.8 6.7 4.8 4.6 4.6 5.0 5.6|
|Whole swap, s|3.0 2.5 4.5 4.4 4.8 2.4 2.3 2.3 2.4 2.1 4.7 2.5 1.9 2.0 1.9 4.9 2.1 4.0 4.7 1.8|

A pause of 13 ms alone bounds the worst second at 98.7%. About 3 ms of it are the drain, and most of the rest is the
promotion. Between machines it adds 4 round trips to the drain, or 6 with an etcd of several nodes ([swap.md](../docs/swap.md)).

The variants below have windows of 10 s (`DURATION=10s`).

|Variant|Measure|Every run|Control|Target|
|---|---|---|---|---|
|4 GB hot set: `SIZE=4GB CACHE_SIZE=6GB SWAP_COUNT=1`, three runs|Whole swap|10.0, 8.0, 7.5 s||15 s|
||Worst second|97.3%, 97.8%, 97.7%|99.1%, 99.2%, 99.3%|95%|
||Write pause|21.7, 15.7, 16.2 ms||25 and 50 ms|
||p99 afterwards|5.0, 5.2, 4.7 ms|4.5, 4.5, 4.6 ms|1.5x|
|40,000 segments of 1 GB and 40,000 small tables, which the traffic does not use: `MANY_FILES=1 SWAP_COUNT=3`, one run|Write pause|11.7, 11.7, 12.7 ms||25 and 50 ms|
||Worst second|97.0%, 96.1%, 97.8%|99.4%|95%|
||p99 afterwards|9.8, 4.9, 5.4 ms|4.3 ms|1.5x: missed in the first swap|

`benchmarks/swap-bulk.sh`, one run each on a busy machine, with a development build before `cb09ab8`: a replacement stayed
within 1 MB of one bulk update at 29 MB/s of WAL. Behind 12 concurrent ones, at 144 and 269 MB/s, it lagged by up to 854
and 452 MB, and the switch followed 3.9 and 2.4 s after their last commit.

## Branch creation

At `cf0b2a2` and `652ab60`, for the whole command.

|Script|Measure|Result, ms|Target|
|---|---|---|---|
|`benchmarks/main-job.sh`|p50 at 50 MB; at 2 GB|24.3, 28.1, 23.7; 24.7, 26.5, 24.5|The same|
|`benchmarks/branches.sh`|p99 among 10,301 branches|39.4, 36.0, 30.7|50|

## Branch churn and cleanup

`DURATION=5s BRANCH_COUNT=0 benchmarks/branches.sh`, idle, alternately. The host withheld 165 and 74 CPU seconds from the first pair.

|Parent at 12,000 TPS|`71d286a`|`b4a998e`, before pacing|Target|
|---|---|---|---|
|Worst second|87.0%, 98.2%, 98.1%|58.9%, 96.2%, 93.2%|95%: missed in one run|
|Its control|99.2%, 97.6%, 99.1%|99.2%, 98.7%, 98.5%||
|Longest pause, ms|15.0, 12.7, 11.9|22.6, 17.7, 55.1||

## Commits

`SECONDS_PER_RUN=6 benchmarks/commit.sh`: the order workload on 300 MB, on one otherwise idle 32-core machine. Commits
`97e2122` (earlier) and `480ecb1` were alternated three times, and each run had its own stock server. "Own disk" is
`ISOLATE_LOG_DISK=1`: the object store, page servers and agents keep their files in memory, and the three log servers
still share one disk.

|Measure|Earlier|Now|Now, own disk|Stock beside "now"|Target|
|---|---|---|---|---|---|
|Direct, 12,000 TPS: p50, ms|1.53, 1.52, 1.60|1.34, 1.39, 1.53|1.45, 1.40, 1.49|0.76, 0.79, 0.94||
|Its p99, ms|3.35, 3.72, 4.34|3.12, 3.22, 3.92|2.88, 2.91, 2.98|1.64, 1.72, 1.97||
|That p99 over stock's|1.60, 1.84, 2.03|1.90, 1.87, 1.99|1.50, 1.62, 1.43||1.25: missed|
|Gateway, 12,000 TPS: p50, ms|1.76, 1.76, 1.83|1.62, 1.68, 1.75|1.70, 1.70, 1.89|||
|Its p99, ms|4.13, 4.37, 4.87|3.80, 3.85, 3.85|3.21, 3.20, 3.73||1.25x stock: missed|
|One client: p50, ms|0.75, 0.73, 0.90|0.68, 0.66, 0.66|0.71, 0.72, 0.67|||
|Peak of 128 direct clients, TPS|32,705, 32,104, 32,378|34,751, 37,039, 34,662|40,267, 41,079, 34,117|39,231, 45,004, 42,786|50,000: missed|
|That rate over stock's|76%, 69%, 72%|89%, 82%, 81%|101%, 91%, 83%||95%: missed|
|Storage CPU for each transaction, µs|204, 209, 210|132, 132, 143|136, 140, 151||80: missed|
|Of that, log servers|100, 103, 101|77, 78, 84|80, 83, 89|||
|Page servers|34, 36, 37|20, 19, 22|20, 21, 23|||
|Agents|70, 70, 72|35, 35, 37|36, 36, 39|||

Roofline: two simultaneous flushes on this kind of disk take 1.27 times as long as stock's one, before any of a commit's
four wake-ups. A flush costs a log server about 45 µs of CPU in the kernel alone. Stock PostgreSQL did not reach 50,000 TPS
with these clients either.

## Gateway

`SECONDS_PER_RUN=3 benchmarks/gateway.sh` at `c1eb429`, on a quiet 32-core AMD EPYC virtual machine, in three alternating
rounds. Its header explains `PATHS`, which selects the rows. pgbench is tpcb-like at scale 300, prepared, with 64 clients. Orders are
pipelined at 12,000 TPS. CPU is the proxy's, in µs per transaction. PgBouncer is in session mode.

|Path|pgbench TPS|Its CPU|Orders: CPU|Their p50, ms|Their p99, ms|
|---|---|---|---|---|---|
|Stock PostgreSQL|18,800, 19,071, 20,058|||0.87, 0.94, 0.88|2.1, 2.6, 2.1|
|Direct|19,420, 20,843, 21,538|||1.41, 1.44, 1.55|3.4, 3.3, 3.5|
|Gateway, packed onto at most 16 threads|13,392, 13,288, 14,456|420, 414, 403|66, 63, 69|1.69, 1.65, 1.80|3.7, 5.1, 3.8|
|Gateway, spread over 8 threads|13,546, 14,414, 15,156|388, 373, 367|83, 80, 88|1.67, 1.61, 1.82|5.0, 4.5, 4.3|
|PgBouncer, 1 process|3,073, 3,378, 3,721|339, 312, 277|71, 72, 72|1.73, 1.84, 1.70|3.5, 6.1, 3.2|
|PgBouncer, 8 processes|12,317, 13,396, 14,118|395, 382, 364|95, 100, 98|1.66, 1.76, 1.67|4.7, 6.3, 3.8|
|Roofline: a relay that parses nothing, 1 process|3,260, 4,353, 4,723|295, 229, 211|51, 54, 51|1.79, 1.77, 1.75|4.7, 5.7, 4.0|
|The same, 8 processes|13,877, 14,356, 15,251|342, 331, 329|68, 62, 67|1.73, 1.56, 1.68|5.4, 3.1, 3.3|

The default on that machine is now packing onto at most 8 threads, which was measured only on a busy host.

|Target|Result|
|---|---|
|85% of stock's pgbench TPS|**Missed**: 70% to 76%. The relay reaches 74% to 76%|
|CPU at most PgBouncer's, orders|Met: 0.88 to 0.96 times one process. On a busy host, 1.06 times|
|CPU at most PgBouncer's, pgbench|0.98 to 1.01 times 8 processes with 8 threads, and 1.06 to 1.11 with 16. **Missed** against one process, which reaches a quarter of the throughput|
|Commit p99 1.25 times stock|**Missed**: 1.8 to 1.9 times, of which direct connections have 1.3 to 1.6|

On a host busy with other work, `pin_threads` gave 1.35, 1.51 and 1.52 times the pgbench throughput (`SCALE=50 SECONDS_PER_RUN=2`, at `ddab0f1`).

`benchmarks/logins.sh [--tls]` connects, runs `SELECT 1` and disconnects. Medians of 100 in ms, on the quiet machine at `c1eb429`:

|Links|Stock PostgreSQL|Direct|Gateway|
|---|---|---|---|
|Plaintext|9.0, 8.3, 7.8|9.8, 8.8, 8.2|9.6, 9.2, 8.9|
|TLS|9.5, 9.7, 9.5|9.4, 9.8, 10.1|10.9, 11.0, 11.5|

`benchmarks/gateway-drain.sh` drains 64 connections at 12,000 TPS in 3.2, 3.3 and 3.2 s, with no failed statement other than each
connection's 57P01. The worst second is 99.1%, 98.8% and 99.2%, against controls of 99.3%, 99.0% and 99.4% (busy host, data in memory).

## TLS

`benchmarks/tls.sh`, on one 32-core machine under other load (about 85), release build without LTO of `53e54cf`. 12,000 offered TPS, three alternated runs. "Direct" has TLS only between nodes;
"gateway" also from the client to the gateway and on to the server. The last five columns are CPU µs for each transaction.
There is no target.

|Cluster, connection|Commit p50, ms|p99, ms|Log servers|Page servers|Agents|Gateway|Backends|
|---|---|---|---|---|---|---|---|
|Plaintext, direct|0.68, 0.81, 0.73|3.94, 5.13, 4.61|79, 63, 63|38, 36, 27|58, 52, 57||405, 388, 370|
|TLS, direct|0.71, 0.78, 0.94|4.32, 4.98, 5.64|75, 71, 80|35, 38, 35|56, 55, 57||352, 366, 428|
|Plaintext, gateway|0.79, 0.93, 1.10|3.57, 5.22, 5.83|70, 63, 64|24, 29, 46|61, 55, 53|83, 80, 84|376, 385, 417|
|TLS, gateway|1.26, 1.09, 1.20|6.13, 5.81, 5.57|68, 64, 73|31, 33, 49|55, 54, 58|100, 98, 107|427, 427, 438|

Median p50 with TLS against plaintext: 1.07x direct (within the noise), and 1.29x through the gateway.

`cargo run --release -p branchline-wire --example connection_cost -- HOST_DIRECTORY` gives CPU µs (measured with the `shim`
profile, load about 140, three runs):

|Operation|Plaintext|TLS|
|---|---|---|
|A backend's first connection|158, 200, 191|854, 631, 514|
|Its later connections|85, 37, 46|213, 234, 214|
|Accepting a connection|56, 25, 30|123, 135, 123|
|Serving a reply of 8 KB|6.9, 6.7, 11.1|8.5, 9.4, 12.8|
|Serving a reply of 512 KB|49, 49, 48|130, 140, 168|

A TLS connection takes one more round trip to open.

## Bulk work

`SCALE=40 benchmarks/bulk-work.sh` at `f7d4b5c`, idle: a table of 520 MB, in milliseconds. Stock PostgreSQL, the roofline, has all data in memory.

|Work|Stock|Cached|Cache of 1/8|Median ratios|
|---|---|---|---|---|
|COPY|2,175, 2,699, 2,868|2,102, 2,336, 2,014|2,092, 2,333, 2,123|0.8, 0.8|
|First vacuum|508, 539, 615|769, 735, 896|1,842, 1,483, 1,483|1.4, 2.8|
|Parallel scan|104, 121, 117|197, 206, 198|565, 506, 543|1.7, 4.6|
|Serial scan|269, 240, 249|399, 368, 396|796, 683, 705|1.6, 2.8|
|Index build|1,110, 1,057, 1,422|1,130, 1,182, 1,101|2,001, 1,804, 1,985|1.0, 1.8|
|Update of 10%|1,691, 1,860, 2,049|1,812, 1,799, 1,628|2,258, 1,983, 2,650|1.0, 1.2|
|Vacuum after it|219, 213, 231|283, 259, 256|720, 818, 859|1.2, 3.7|

With `SCALE=10` (130 MB, `e2047ac`, busy, files in memory), the median ratios were 1.0 and 1.3 for COPY, 1.3 and 2.3 for the first
vacuum, 1.4 and 4.7 for the parallel scan, 1.4 and 2.7 for the serial scan, and 1.0 and 1.8 for the index build.

`SIZE=1GB benchmarks/import.sh` (busy, files in memory) imported 1,076 MB in 2.6 and 2.0 s, with cutovers of 0.5 s. Its roofline,
`pg_basebackup` to `/dev/null`, took 0.7 and 0.9 s. The source is read over one stream.

## Page servers

At `f7d4b5c`, idle, unless a row says otherwise.

|Command|Measure|Result|Target|
|---|---|---|---|
|`SECONDS_PER_RUN=5 benchmarks/small-cache.sh` (the host withheld 140 CPU seconds)|tpcb-like TPS, cached|15,059, 14,347, 13,066||
||With a cache of 1/8 of the data|12,299, 11,333, 12,972 (82%, 79%, 99%)|85%: missed in two runs|
|`SECONDS_PER_RUN=5 benchmarks/shard-count.sh`, 12,000 TPS, no flush in a run|CPU per transaction of page + log servers, 3 shards, µs|13 + 91, 13 + 87, 13 + 89|80: missed|
||The same with 16 shards|20 + 106, 20 + 106, 21 + 105||
|`cargo bench -p branchline-page-server --bench data_path`, one run|CPU per cached page, one per request|67–92 µs; round trip 138–154 µs|20 µs: missed|
||CPU per page, 256 per request; with zstd|12.7 µs; 22.1 µs|20 µs: missed with zstd|
||First read of the hottest page on 100 new branches|p50 0.09 ms, worst 0.39 ms|0.3 ms: met at p50|
||Bulk WAL ingest of one shard, 257 MB, until readable|495, 421 MB/s|400 MB/s|
||The same until flushed, with the last flush paced|184, 179 MB/s||

A single read's roofline is about 10 µs: two system calls, a wake-up and two copies. On a busy machine, whose CPUs never halt,
pgbench's random reads cost 25 and 29 µs each (`e2047ac`).

## Page store

All use the order workload, which logs about 1,550 bytes per transaction, on a 32-core AMD EPYC virtual machine.

### Bytes written and stored

`SIZE=2GB RETENTION_SECONDS=100 RATE=6000 SECONDS_PER_RUN=90 benchmarks/history.sh` runs a cluster with S3 latency. It
measures after the retention window has filled, with memory layers of 16 MB. Each row is one run. The targets are at
most 5 bytes written per WAL byte, and at most 1 in the last column.

|Loaded|Retention|Written per WAL byte: layers + archive|Stored|Logical size|Retained WAL|Stored / (logical + 3 × retained)|
|---|---|---|---|---|---|---|
|200 MB|10 s|2.29 + 0.55|765 MB|901 MB|94 MB|0.65|
|200 MB|100 s|2.76 + 0.55|2,053 MB|1,413 MB|930 MB|0.49|
|2 GB|10 s|1.92 + 0.55|2,336 MB|2,916 MB|95 MB|0.73|
|2 GB|100 s|1.82 + 0.56|3,332 MB|3,423 MB|922 MB|0.54|

Those runs are too short to reach the upper tiers. The store alone, on 2,500 MB of recorded WAL with memory layers of
4 MB, reaches tier 3 (`measure DIRECTORY --memory-layer-mb 4 amplification RETAINED_MB`; see
`benchmarks/page-store.sh`):

|Loaded|Retained WAL|Layer bytes written per WAL byte|Most runs|Stored at the end|The same without history|
|---|---|---|---|---|---|
|400 MB|150 MB|1.74|19|1,537 MB|1,387 MB|
|400 MB|1,500 MB|2.01|21|1,903 MB|1,385 MB|
|4 GB|150 MB|1.93|21|5,041 MB|4,178 MB|
|4 GB|1,500 MB|2.51|22|5,177 MB|4,177 MB|

History below the horizon can grow to the size of the oldest run before it is folded. If the retained WAL is much
smaller than the database, and the workload mostly updates, the stored bytes can therefore exceed the target until then.

### Image threshold

`WAL_MB=1200 benchmarks/page-store.sh` at `bf4f0dc`, busy, one run each.

|Threshold|2 kB|4 kB|**8 kB**|16 kB|32 kB|
|---|---|---|---|---|---|
|Layer bytes written per WAL byte|2.57|2.11|1.44|1.17|1.01|
|Stored, MB|1,021|1,037|1,007|936|892|
|Read at the head, µs|17.6|14.5|16.2|16.7|19.9|
|Page with 100,000 updates, µs|8.4|16.3|8.4|23.0|33.2|

The same run read at depth 100 in 1.15 times the time of depth 1 (target 1.10: missed).

### Speed

`benchmarks/page-store.sh` measures the store alone, with real redo, one ingest thread and objects in memory. These are
the ranges of three runs with `WAL_MB=2500`, on a machine with a load average of 80–117.

|Measure|Result|
|---|---|
|Ingest of the initial load, until durable|218–617 MB/s of WAL|
|Ingest of order traffic, until durable|163–263 MB/s of WAL, or 1.4–2.2 million changes per second|
|CPU per change, with decoding, flushes and compaction|0.7–1.0 µs|
|Read of a recently changed page at the head, 10 runs, memory and disk caches|11–20 µs|
|The same when repeated|2.8–4.6 µs|
|Read at a random LSN|20–34 µs|
|Read at depth 100, relative to depth 1 (target 1.10)|1.05, 1.10 and 1.14|
|Page with 10 updates, and with 100,000, at a random LSN|0.7–3.6 µs, and 4.6–22.5 µs|

Through the page protocol, the last row's medians are 13–14 µs and 17–19 µs: a ratio of 1.3, against a target of 2
(`cargo bench -p branchline-page-server --bench hot_page`, one run).

## Faults

`benchmarks/node-faults.sh` at `07d58f2`, three runs, with a load average of 22–44 from fault tests at lower priority.

|Fault|Measure|Result|Target|
|---|---|---|---|
|Another gateway killed|Worst second; errors|99.1%, 98.8%, 99.1%; 0|No effect|
|Controller killed, and a restore at once|Worst second|97.1%, 95.9%, 97.9% (controls 99.1%, 97.0%, 99.1%)|No effect|
||The restore takes|0.73, 1.34, 0.91 s|10 s|
|Compute host killed|Writes pause|2.20, 2.18, 2.18 s|3 s|
||The last second under 90% ends after|2.8, 2.9, 2.7 s|10 s|
|PostgreSQL stopped by a signal|Writes pause|1.62, 1.56, 1.30 s|3 s|
||The last second under 90% ends after|2.0, 2.2, 1.8 s|10 s|
|Page server killed, under reads alone|Reads pause|1.49, 1.10, 1.04 s|2 s|

The compute host's bound is its 2 s lease. A postmaster that hangs without being stopped takes 10–15 s to detect. On
separate machines under write load, a lost page server's shards once needed 4.3 s to catch up, which misses the target.

### Log server faults

`SIZE=200MB DURATION=3s benchmarks/log-faults.sh` at `480ecb1`, on an idle machine, at 12,000 offered TPS through a
gateway. The second run had `ISOLATE_LOG_DISK=1`. Controls were 99.2% to 99.8%. No client saw an error, and every order
was verified.

|Fault|Worst second|Target|
|---|---|---|
|One log server killed|98.5%, 99.1%, 99.3%|95%|
|Each paused for 4 s in turn|98.8%, 99.3%, 98.5%|95%|
|Each slowed in turn|99.4%, 99.5%, 99.2%|95%|
|Each killed and restarted in turn|95.5%, 94.1%, 92.8%|95%: missed in two runs|

## Separate machines

Virtual machines with AMD EPYC cores on shared hosts, 4 GB of memory for each core, set up as in
[deployment.md](../docs/deployment.md) with TLS everywhere except to the object store. Their network is a tunnel that uses their
own cores: a round trip takes 1-5 ms, and 11 ms from a saturated host. Speeds varied by up to 2x between machines and
over minutes. [The journal](separate-machines.md) has the profiles.

|Role|Machines|Cores of each|
|---|---|---|
|Compute hosts, with `vm.nr_hugepages` set for one server|6; 12 for page throughput|8|
|Page servers, with 6 GB of memory cache and 18 GB of disk cache|8, and 2 added|4|
|Log servers; gateways; controllers with etcd|4; 2; 3|4; 4; 2|
|MinIO with the `s3` latency|14|2|
|Client|1|8|

### 50 GB under load

`WRITERS=400 benchmarks/separate-machines.sh` ([steps](../docs/workload.md#on-separate-machines)), **one run** at `d9780d4`, with a
12 GB cache and `max_shard_mb = 7300`. The load took 783 s, and the traffic 22 minutes.

|Measure|Result|Target|
|---|---|---|
|Write TPS over 20 minutes, beside 1,000 reads a second|9,208; 8,051-9,877 by window|12,000: **missed**|
|Its limit|560 µs of CPU for each transaction allow 14,000 TPS on 8 cores. The hottest row, at one 17 ms commit at a time, allows 11,800||
|Transaction p50 and p99, without the queueing|37 and 109 ms||
|Wrong answers, errors, dropped connections|0|0|
|Verified afterwards|12,238,947 orders on `main`, each restored branch at its target with no allowance for clock skew, and a branch from before the first split||
|Shards|Split from 4 to 8 during the load, and to 16 under traffic. Two moved to the added page servers||
|Branch churn|39 branches in 120 s, each with checked reads and writes||
|`gc`|Failed after 94 s when a shard moved, which is now retried. A second one took 180 s||
|Swap on that saturated server|277 s, after 39 abandoned pauses. It held connections for 115 ms, and no commit came for 243 ms||
|Its worst second; control|48.3%; 68.3% of the offered rate|90%: **missed**|

The bound of a restore is its compressed hot set over what `iperf3` delivered to that host, 400-412 MB/s. The parent was
saturated, and its 32 readers got only 630-840 reads a second, so full speed was a low bar and came before the warming ended.

|Restore|Time to full speed|Bound|Whole warming|Longest pause of reads|
|---|---|---|---|---|
|Target 5 s old|5.8 s|13.3 s (5.33 GB)|26.4 s|0.99 s|
|Target 12 minutes old, before 8 splits|6.0 s|13.6 s (5.60 GB)|22.8 s|1.85 s|
|A page server destroyed at its start|10.3 s|13.1 s (5.25 GB)|52.2 s|0.92 s|

All three meet the target of 1.5x the bound and 60 s. The whole warming took 1.7-4.0x the bound.

### The same database at 7,000 TPS

Afterwards, at 64 GB, on a branch with 320 writers. The compute agents were at `a5eb7eb`, except the first swap's old
one, and the other nodes at `d9780d4`. The swaps were `bench run --write-rate 7000 --writers 320 --long-writers 2
--readers 32 --read-rate 1000 --check-freshness --event-count 3 --event-gap 30s --event 'branchline swap ...'`, and the
restores used the script's readers with a 33 s control. Clients checked every answer, with no error.

|Measure|Result|Target|
|---|---|---|
|Swap: whole time|42, 33, 35 s||
|Connections held; longest time without a commit|49, 50, 56 ms; 136, 176, 146 ms||
|[Round trips in the pause](../docs/swap.md#round-trips-in-the-pause)|6 after the open transactions have ended||
|Worst second|84.2%, 76.4%, 86.8%|90%: **missed**|
|Its control, while verifiers scanned other branches; a later one, during two restores|85.1%; 93.9%||
|Restore: time to full speed (2,170 reads a second); bound|20.4 s; 15.1 s (5.29 GB at 351 MB/s): 1.35x|1.5x, and 60 s|
|The same with `--max-warming-wait 60s`|22.1 s; 13.7 s (5.22 GB at 382 MB/s): 1.62x|1.5x: **missed**|
|Reads' worst second in those two|7%, 55%||

### Page throughput

`benchmarks/page-throughput.sh`, with TLS, on a build between `4943376` and `d9780d4`. The counts alternate. The servers'
links are the limit, and N servers deliver N times the slowest one.

|Machines|1 page server, MB/s|4|8|8 over 1 (target 6x)|
|---|---|---|---|---|
|As first started|363-450 in 12 runs on 4 machines, mean 415|1,212, 1,143, 1,364|2,348, 2,002, 2,164|5.2x: **missed**|
|The slowest, at about 300 MB/s, replaced|389, 406, 456||2,481, 2,560, 2,549|6.1x (6.4, 6.3, 5.6)|

## Controller

`benchmarks/controller.sh`: two real controllers, one etcd, and 200 simulated nodes that hold real watches but write no
WAL. 32 cores, busy with builds. Commit `e3985b5`; ranges over three runs.

|Measure|10 databases|1,000 databases, 10,000 branches|
|---|---|---|
|Create a branch, p50 / p99|14-21 / 29-53 ms|10-15 / 20-39 ms|
|Restore without a real server, p50|19-26 ms|19-21 ms|
|`node list`, p50|1.5-2.4 ms|9-10 ms|
|`database list`, p50|3 ms|43-47 ms|
|CPU per request, controller / etcd|5-6 / 18-19 ms|5 / 18-19 ms|
|Idle leader|10% of a core (one run)|12-13%, 235-253 MB|
|Reconcile pass, once a second|0.8 ms (one run)|11 ms|
|Idle etcd|5%, 7 requests/s (one run)|3-4%, 7 requests/s|
|One page server's 53 shards, or one agent's 24 servers, are reassigned||0.54-0.64 s|
|50 page servers' 2,690 shards||1.43-1.51 s|
|16 agents' 390 servers||0.75-0.86 s|
|An agent is lost with the leader||2.0-2.3 s|

The bound for a refused connection is 0.4 to 0.6 s of probes. The idle load is mostly 1,000 probes a second.

300 databases on one machine, one run each: `benchmarks/fleet.sh` (`2bfe2b2`, load average 200) created them in 39 s,
and 300 clients that commit once a second kept their connections and rows through `swap --all` (55 s). With
`BRANCHLINE_DATABASE_COUNT=300`, a destroyed page server's shards moved in 0.98 s during branching (test build).

## Metadata of 40 TB

`benchmarks/large-database.sh`, busy, two runs (the second at `e2047ac`, the first just before it): 128 shards with 39 synthetic runs and
28,082 layers each, 40,000 relation segments, and 1,812 transaction status segments after seven wraparounds. The synthetic layers are
never read, and the log's archive and time index are not synthesized.

|Measure|Large|Small database|Target|
|---|---|---|---|
|`branch create` to the first row, ms|341, 347, 338, 369, 356, 377; 337, 1,089, 267, 314, 465, 384, 376, 273, 285, 317|224–397; 211–317|1 s: missed in 1 of 16|
|The first start after all nodes restarted, ms (the small one goes first)|444; 345|1,140; 2,007||
|Per shard: manifest; record in etcd; run directories|1.1 kB; 199 bytes; 1.0 MB|||

## Cost model for 100 TB at 50,000 TPS

Extrapolated from the unit costs above, with 30 days of history and 64 shards (`controller.max_shard_mb = 2621440`).
[capacity.md](../docs/capacity.md) has the machine counts.

|Quantity|Unit cost|Total|
|---|---|---|
|WAL|1,550 bytes per transaction|78 MB/s; 201 TB retained|
|Object store|0.74 per logical byte; 0.61 + 0.55 per retained WAL byte|308 TB, and up to 74 TB before a fold|
|Uploads|At most 4.8 bytes per WAL byte|370 MB/s; 15 MB/s for each of 22 page servers|
|Page-server CPU for writes|13 µs + 10 µs of flushes and merges, and 0.007 cores per shard|1.6 cores|
|Page-server CPU for reads|25–90 µs per miss|1.3–4.5 cores at one miss per transaction|
|Log-server CPU|89 µs, and 1.3 µs for each shard beyond 3, per transaction; an upper bound, as larger groups share fsyncs|8.4 cores|
|Index memory|8.1 bytes per page, 0.0008 per retained WAL byte|260 GB|
|Manifests; records in etcd; run directories|1.1 kB and 199 bytes per shard; 36 bytes per layer|70 kB; 13 kB; 440 MB|
|WAL decoded again after a page server's loss|16 MB of the shard's own changes|1 GB per shard: expect to miss the 2 s target|

## Baseline

The baseline is commit `3434293`, the first at which the main job ran end to end. It swaps by fencing and restarting.
`BRANCHLINE=PATH DURATION=10s benchmarks/main-job.sh` measures any build, with a 2 GB database and 64 writers. Stock
PostgreSQL 18.6 runs in turn with it, with local fsync and 1 GB of shared buffers.

|Measure|Baseline|Stock PostgreSQL|
|---|---|---|
|Pipelined clients: TPS|12,000, 12,000, 11,999|12,001, 12,000, 12,000|
|Their commit p50, ms|2.21, 2.52, 2.59|0.77, 0.85, 0.86|
|Their commit p99, ms|5.96, 5.40, 6.04|1.72, 1.99, 1.96|
|Their worst second, no event|99.2%, 99.0%, 98.9%|99.7%, 99.2%, 99.1%|
|Statement-at-a-time clients: TPS|9,560, 11,358, 9,366|12,001, 12,000, 12,000|
|Their commit p50, ms|2.68, 2.31, 2.78|0.84, 0.68, 0.84|
|Their commit p99, ms|5.98, 4.69, 5.67|2.42, 1.39, 2.09|
|`branch create` at 50 MB, p50, ms|21.1, 19.6, 23.0||
|`branch create` at 2 GB, p50, ms|20.3, 21.9, 23.4||
|Restore: time to full speed, s|5.50, 3.21, 2.09||
|Parent's worst second meanwhile|96.4%, 98.7%, 99.0%||
|Swap: worst second|42.5%, 44.6%, 38.2%||
|Its control without a swap|98.0%, 84.1%, 87.6%||
|Swap: write pause, ms|549, 549, 545||
|Swap: dropped connections|57, 64, 36||
