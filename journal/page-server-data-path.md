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
