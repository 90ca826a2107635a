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

## Later tables of 0.1.0

These runs are of cb91853 or earlier. Their column "Release 0.1.0" is d60ba0d.

### Restores

`restore-workloads.sh` on separate machines with 8 page servers and 52 GB. 96 readers offer 5,000 reads a second, which is
about 60% of the parent's limit. Reads are at *full speed* once they keep 90% of that rate, with at most twice their p99, for
10 s. [The journal](restore-measurements.md) has each run, with its control.

|Full speed after `restore`, s|Hot set, GB|With a [standby](../docs/standbys.md)|Without|Its link's bound|Release 0.1.0|
|---|---|---|---|---|---|
|Target||2|1.2 times the bound|||
|Orders|3|2.03, 0.85, 1.06: **missed** once|||6.4, 6.3, 7.5|
|The same as a page server is lost|3|1.29, 1.10, 0.74|5.2, 6.6, and 1.7 against a slow control|5.5|12.8|
|Orders|16|**Missed** in five runs: 8 cores hold 3,800–5,000 reads a second||||
|The same at 2,500 reads a second|16|1.41, 0.79, 0.67||||
|`pgbench`|2|0.78, 0.65, 0.75|1.0, 0.7: **missed**|0.5|1.5, 1.5|
|`pgbench`|15|1.70, 3.09, 2.25: **missed** twice||||
|`procedures`|2|0.67, 0.71, 0.78|2.2, 2.6: **missed**|0.5|1.6, 1.8|
|`statements`|2|3.29, 1.57: **missed** once|2.6: **missed**|0.5|1.6|
|`sysbench`|4|0.70, 0.74, 0.71|7.5, 5.2: **missed** once|4.7|7.5, 7.8|

|Order workload, 3 GB hot|Target|With a standby|Without|Release 0.1.0|
|---|---|---|---|---|
|First correct read, s|0.5; 1|0.78, 0.68, 0.65: **missed**|1.03, 1.07, 1.02: **missed**|4.2, 3.8, 3.8|
|Longest pause of reads, ms|100; 300|50, 20, 27|29, 58, 113|98, 119, 139|
|Parent's worst second, %|95|98.2, 98.0, 98.2|98.0, 96.7, 97.1|96.4, 95.5, 98.0|
|Compute host lost: pause of writes, s||2.2 in four runs|3.3, 2.9, 4.0|3.2, 3.3|
|Until writes hold 90%, s|3; no second stop|2.0, 2.1, 2.0, and **missed** once|4.0, 4.3, 3.9, with no second stop|7.8, 5.0|
|Page server lost, with 1,500 reads a second of 30 GB: their worst second, %|90||97.8, 98.3, 97.8|0, 0|

With 15 GB of `pgbench` hot, the parent's worst second was 89–93%, against controls of 94–96%: **missed**.

With 1 GB hot and links slowed in proportion to 300 GB, full speed took 510 s without a standby. With one, reads averaged
90–100% of their rate over the first 21 s, but held 90% in every second from the start in only one of six runs.

### Steady state on separate machines

13 machines with round trips of about 2 ms, and 8 cores each for the clients and the server. All links use TLS, apart from those
of the *direct* order and sysbench clients. One path's runs differ by up to a factor of two.

|Measure|[Local gateway](../docs/local-gateway.md)|Gateway on its own host|Gateway on the server's host|Direct|Peer|Local gateway over peer|Target|
|---|---|---|---|---|---|---|---|
|128 pipelined clients, TPS|9,427, 11,015, 10,397|7,880, 9,166, 9,694|8,581, 10,308, 9,532|10,379, 11,701, 10,533|8,196, 8,828, 7,673|1.25|1.2|
|128 clients, one statement at a time, TPS|2,771, 4,275, 4,202|2,644, 3,099, 2,948|2,971, 3,886, 3,531|3,248, 5,688, 4,970|4,027, 4,320, 3,775|0.93|0.95, **missed**|
|8 readers beside 4,000 TPS, reads a second|2,452, 3,997, 3,278|1,557, 1,617, 1,983|2,581, 3,515, 3,032|3,353, 4,043, 2,742|3,690, 4,233, 2,810|0.91; 0.81–0.84 in earlier series|0.9, **not reliably met**|
|Transaction p50 at 4,000 TPS, ms|9.4, 5.5, 7.2|9.7, 10.4, 9.6|6.6, 6.5, 7.4|10.5, 5.7, 5.8|14.2, 6.1, 10.0|0.73; 1.14 in a steadier series|At most 1.15|
|One hot row, 64 clients in autocommit, TPS|1,924, 2,234, 2,453|2,223, 2,385, 2,663|1,932, 2,266, 2,188|2,388, 2,309, 2,038|239, 271, 227|9.0|10, **missed**|
|The same in pipelined transactions|1,395, 1,307, 1,343|2,069, 938, 1,368|1,772, 1,337, 1,408|1,128, 1,446, 1,245|167, 197, 180|7.4|10, **missed**|
|sysbench `oltp_read_write`, TPS|370, 335, 296|299, 224, 240|378, 276, 342|480, 374, 343|363, 314, 374|0.95||

The two hot-row measures predate the present release rule. With it, other such machines gave 3,300–4,100 and 3,300–3,700 TPS
through a local gateway, without a peer beside them.

### Steady state on one machine

Without TLS, so the gateway [lends sockets](../docs/connections.md#socket-loans). The peer's standbys share its disk.

|Measure|Gateway|Direct|Peer|Result and target|
|---|---|---|---|---|
|128 pipelined clients, TPS|28,603, 32,188, 34,804|32,562, 32,848, 32,523|17,823, 21,626, 19,358|1.6 times the peer|
|128 clients, one statement at a time, TPS|26,362, 29,633, 27,721|30,033, 32,824, 25,420|16,718, 15,337, 15,576|95% of direct; target 80%|
|8 readers beside 12,000 TPS, reads a second|30,089, 28,296, 31,987|35,501, 29,924, 32,546|46,705, 39,495, 35,878|74% of the peer. The gateway's target is the 20,600 of commit `3434293`|
|Their p99, ms|1.66, 0.95, 0.75|1.05, 0.80, 0.72|0.76, 0.61, 0.59|That commit has 0.8|
|Transaction p50 at 4,000 TPS, ms|1.40, 1.44, 1.30|1.39, 1.32, 1.21|1.86, 1.78, 1.52|0.8 times the peer|
|sysbench, with everything on five cores, TPS|1,555, 1,624, 1,407|1,788, 1,874, 1,446|1,676, 1,834, 1,510|91% of the peer; target 90%|
|Ascending index scan of 255,000 rows with a cache of 1/8, ms|385, 358, 484|460, 382, 574|219, 199, 267||
|Descending index scan, ms|402, 343, 482|553, 454, 543|179, 156, 188|1.0 times the ascending one; target 2|
|Index scan in random heap order, ms|1,990, 1,900, 2,366|1,992, 1,821, 2,456|966, 843, 1,068|5.1 times; target 2, **missed**|

Direct readers **miss** their target of 1.2 times Neon, whose 31,700–35,800 reads a second are from an earlier, separate run.

With TLS (`TLS=1`) the gateway forwards every message. On one saturated 8-core machine it then reached 0.9 times the peer with pipelined
clients, 0.5 with one statement at a time, 0.6 with sysbench and 0.1 with readers. [The journal](socket-loans.md) has those runs.

### Index scans

On direct connections, on one machine with 8 cores, with a cache of 1/8 of the data. The operating system's cache serves stock
PostgreSQL's misses. The last column uses `cluster up --link-delay 4ms`. Times are in ms.

|Whole table of 255,000 rows, `MEASURES=index_scans benchmarks/full-speed.sh`|Branchline|Peer|Branchline, 4 ms round trip|
|---|---|---|---|
|Ascending|423, 490, 454|257, 275, 235|1,394, 1,145, 1,099|
|Descending|452, 470, 565|247, 219, 272|2,500, 2,037, 2,140|
|Random heap order|2,059, 1,964, 2,444|959, 1,308, 1,434|4,756, 3,831, 3,712|

The target is twice the ascending scan. The random scan **misses** it, because it fetches each page about six times.

|Median at random keys, `benchmarks/index-scans.sh`|Branchline|Stock|Branchline, 4 ms round trip|
|---|---|---|---|
|Point read|0.42, 0.52, 0.47|0.16, 0.17, 0.15|20, 14, 15|
|Random heap order, `LIMIT 10`|1.0, 1.2, 1.1|0.29, 0.29, 0.22|36, 29, 30|
|The same, `LIMIT 1000`|13, 13, 11|6.3, 5.4, 6.2|80, 66, 68|
|List of 100 keys|5.5, 6.1, 4.8|1.5, 1.5, 1.6|97, 70, 76|
|Nested loop over 50 customers|20, 22, 14|3.1, 3.5, 2.6|579, 394, 411|

[The journal](index-prefetch.md) has more queries, and what each part of the [prefetch](../docs/shim.md#index-scans) gains.

### One hot row

`MEASURES=hot_row benchmarks/full-speed.sh` on one machine, with 64 clients and 4 ms round trips on every link, also the peer's.

|Transactions a second|Gateway|Direct|Peer|
|---|---|---|---|
|Autocommit|4,100, 4,211, 4,116|5,825, 6,071, 5,818|161, 165, 152|
|Pipelined|3,699, 3,763, 3,661|5,506, 5,669, 5,425|161, 157, 160|

The target is 10 times the peer. The gateway reaches 23–26 times.
Beside the saturated row, readers of any table lose about half of their rate, and 70–85% without link delay (`early-release.sh`).
Orders are unaffected. [The journal](early-lock-release.md) has the other runs.

### Large counts

On one machine, with test builds beside other heavy work, unless a row says otherwise.

|Script|Measure|Result|
|---|---|---|
|`branch-starts.sh --write-rate 2000`, on 6 cores of two idle virtual machines|Production's worst second while 200 branches start|97.0, 95.4 and 95.3% on one; 88.1, 93.3 and 95.3% on the other; controls 95.7–98.5%. The target of 95% is **missed in two of six runs**|
||Median restore meanwhile|0.26–0.71 s, or 1.1–1.9x its usual time|
|`swap-series.sh`, on an idle virtual machine with 8 cores|Failures in 1,000 consecutive swaps|0, in 272 s|
|`large-counts.sh`|Restore after a transaction with 1,000,000 subtransactions|0.6 s|
|`many-backends.sh`|A page server's memory while 2,000 backends read|1.1 GB|
