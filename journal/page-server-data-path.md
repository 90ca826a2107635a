# The page server's read and ingest paths

## Problem

The targets are 20 µs of CPU for a cached page read and 400 MB/s of bulk ingest for one shard. A cached read needs one
`read`, one `write` of 8 kB, a wake-up and two copies, which is about 10 µs on these machines. Anything that wakes a second
thread would double that.

## Who runs a read

|Option|Verdict|
|---|---|
|A task per connection on the runtime that also ingests|Rejected without a measurement. An ingest batch computes for up to tens of milliseconds, and a worker that does so may be the one that should poll the sockets.|
|A few single-threaded runtimes for reads|Rejected. Compressing one warming batch takes 2 to 5 ms, and would delay every connection of that thread.|
|A thread per connection, and a task only for a request that must wait|Chosen.|

Waiting requests run concurrently and fill slots in request order, so a prefetching client pays for one round of object
reads and not one per request. The cost is a thread for each PostgreSQL process and page server, bounded at 16,384.

## Measurements

`cargo bench -p branchline-page-server`, on pgbench at scale 20. The machine had a load average of 30 to 90 on 32 cores,
and each range covers all repetitions of a build.

|Cached read|CPU per page, first build|Later build|
|---|---|---|
|One page per request|27 to 47 µs|9 to 15 µs|
|16 pages per request|12 to 15 µs|3 to 5 µs|
|256 pages, compressed|15 to 17 µs|6 to 8 µs|
|One page with about 6 updates, at random LSNs||14 to 16 µs|
|The most updated page of 200,000 transactions, at random LSNs||10 to 13 µs|

The serving code is the same in both builds. The page store changed between them, and so did the machine's load, so the gain
cannot be attributed. The last row rereads the few blocks of one page, which stay in the CPU's caches. A profile of the
first build's read threads showed mostly kernel time, and under 3% in the page server's own functions.

|Ingest|Readable at|Routing, decoding and documents|Page store write, with images|
|---|---|---|---|
|Bulk load, 257 MB|281 to 522 MB/s|75 to 94 ms|408 to 469 ms|
|tpcb-like, 89 MB in 1.26 million records|84 to 158 MB/s|182 to 296 ms|337 to 487 ms|

The two steps run in sequence in one task. Running them on two threads would gain at most 1.2 times for bulk loads and 1.6
times for small records, and would add a hand-off to every batch. It was not built: the slowest small-record run is 190,000
transactions per second on one shard, and a database has several shards.

## Compression for warming

105 MB of the order database's heap and index pages, with the command-line tools:

|Codec|Ratio|Compression|Pages over a 112 MB/s link|
|---|---|---|---|
|None|1||112 MB/s|
|lz4|1.44|1,200 MB/s|161 MB/s|
|zstd, level 1|1.61|540 MB/s|180 MB/s|
|zstd, level 3|1.62|200 MB/s|181 MB/s|

The last column is computed. Replies use zstd at level 1 when the client asks for compression.

## How often a shard fetches WAL

Checking the cost model at a realistic shard count showed a cost that I had not expected. Each shard asked a log server
for its records every 2 ms, so at 6,000 TPS the page and log servers together spent 149 µs per transaction with 3 shards,
274 µs with 16 and 801 µs with 128.

|Option|Verdict|
|---|---|
|A longer fixed interval|A read of a page that was just evicted would wait for all of it|
|One subscription per page server, split locally|Still one request per server and interval, and shards resume from different LSNs|
|**25 ms, cut short when a read waits**|Chosen. After a wait the shard keeps to 2 ms for 0.5 s, so a workload that waits often sees the old latency|

It is possible because few reads wait since recent writes are tracked exactly ([bulk-reads.md](bulk-reads.md)): 104 requests
for 569,000 pages of one server, with a cache of 1/8 of the order database.

`SHARD_COUNTS="3 16" SECONDS_PER_RUN=5 benchmarks/shard-count.sh` at 12,000 TPS, alternately on an otherwise idle machine;
µs per transaction. The later build (`f7d4b5c`, against `89efb9d`) also has changes to the log's commit path, so only the
page servers' gain belongs to this change alone. The runs are too short to include a flush.

|Shards|Page servers before|After|Log servers before|After|
|---|---|---|---|---|
|3|28, 25, 27|13, 13, 13|84, 80, 87|91, 87, 89|
|16|63, 58, 67|20, 20, 21|114, 115, 119|106, 106, 105|

An earlier series on a busy machine seemed to halve the log servers' time too. That script divided by the offered rate,
which a starved cluster does not reach.

Before the change, a profile of ingest was led by cache misses in the memory layer's hash table and buffers (about a
quarter of it). Grouping a batch by lock stripe might hide some of them now that batches are larger. It was not tried.

## A read on an idle machine

All earlier figures for single reads came from a busy machine. On an otherwise idle one, the same benchmark charges the
server's thread 67–92 µs for a read, with a round trip of 138–154 µs, whatever the page and with or without compression.
The store's own share is 3–17 µs, and a page in a request of 256 costs 12.7 µs. pgbench's random reads, which include
redo and flushes, cost 25–29 µs each on the busy machine, with `finish_task_switch` at the top of the profile (28%).

So the difference is probably the price of waking a halted virtual CPU. I did not profile the idle machine. The 20 µs
target is met for batches, and missed for single reads. Polling the sockets would avoid the wake-ups on the server's
side, at the price of a busy core; it was not tried.

With a cache of 1/8 of the data, pgbench's tpcb-like reached 82%, 79% and 99% of its cached rate on a host that withheld
140 CPU seconds, against a target of 85%. The page servers then spent 131–171 µs on a transaction instead of 9–26 µs.

## Compression only where the link is the bound

Every reply to another address was compressed. In profiles of 204a753, zstd had about half of the read threads' samples for
single pages, and 70% for a scan. All runs here had TLS and 5 cores of a machine with a load average of 90 to 150.

|`benchmarks/page-costs.sh`, 0.5 ms round trips, CPU µs|204a753: page servers|Now|204a753: backend|Now|
|---|---|---|---|---|
|Miss, 1 client|250, 257, 243|250, 195, 203|178, 186, 209|185, 174, 184|
|Miss, 16 clients|176, 169, 137|108, 113, 52|131, 143, 114|131, 131, 66|
|Scan|30, 30, 27|13, 14, 15|14, 14, 13|10, 11, 11|

The scan's gain includes encrypting one TLS record at a time. That removed `memmove`, with 28%, from the top of the page servers'
profile, and was not timed alone. It still leads the backend's, with 30%.

|Signal|Result on a link of 40 MB/s, where 204a753 warms with 53 MB in 1.4 to 1.5 s|
|---|---|
|Warming: eight consecutive probes find a queue|125 and 154 MB, in 3.2 and 3.9 s. Compression empties the queue, and so switches itself off|
|Warming: over a fifth of the probes find one (chosen)|60 to 64 MB, in 1.8 to 2.0 s. It now also starts with compression|
|Scan: over a quarter of the replies are slow|107 µs a page, against 72. A backend waits for one server, and finds the others' replies buffered|
|Scan: the mean rate from a reply's first byte to its last (chosen)|81 and 133 µs, against 72 and 113|

Saturated cores look like a slow link to both signals, which then cost what 204a753 did. Single misses are never compressed. That
loses where they alone fill the link: 32 clients read 5,600 pages a second on it, against 8,300.

Sending stored LZ4 images unchanged was not built. Decompression had 1% of the scan's profile, and a page that inserts have
filled is stored as its records.
