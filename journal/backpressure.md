# Backpressure from page servers

## Problem

A commit needs only the log, so a bulk load can outrun ingest without limit. Nothing is lost, but a cache miss on a
recently written page waits for the whole lag, and so does a branch at the head. Neon's known faults here are a complete
stop, and a writer that stays throttled after its feedback is lost.

## Options

|Option|Verdict|
|---|---|
|Stop above a lag|Rejected: no floor.|
|A fixed curve from lag to rate|Rejected on paper. A shard that has moved starts up to a minute of WAL behind, about 1 GB at 16 MB/s. Any curve that bounds a bulk load at a few hundred MB would put production at its floor then, although the shard catches up by itself.|
|A multiple of the shard's measured ingest rate|Chosen.|

The limit is `ingest rate × max(256 MB / lag, 0.5)`, from a lag of 128 MB, and never under 4 MB/s. The unit tests
simulate it in steps of 100 ms:

|Case|Result|
|---|---|
|500 MB/s offered; ingest at 20, 100 or 300 MB/s|The writer settles within 1 MB/s of the ingest rate, and the lag within 8 MB of 256 MB|
|16 MB/s offered; ingest stalled|The floor, lifted within 10 s of recovery|
|16 MB/s offered; a shard restarts 1.6 GB behind and ingests 100 MB/s|Never slowed|

The agent polls, so there is no feedback to lose: each round recomputes the limit from the answers of that round. A shard
that does not answer imposes no limit, because slowing production would not bring it back. Polling starts at 32 MB past
the last known position, so an idle database sends nothing. A rate counts only after a second of samples; otherwise every
shard move would impose the floor while the new owner opens its layers.

## Where the delay is applied

The thread that forwards WAL to the log sleeps. This bounds every source of WAL, but a commit queues behind all earlier
bytes: the 8 MB ring and the WAL buffers. So a transaction with more than 1 MB of WAL also delays itself. While short
transactions commit or the rate is limited, it begins a batch of WAL only when all its batches but the last are committed.

|Where a backend waits|Verdict|
|---|---|
|In the shim's I/O calls|Rejected: they run under buffer locks, the extension lock or `WALWriteLock`.|
|In the executor's plan nodes|Rejected on paper: `COPY` and table rewrites have none.|
|Before each row change, in the heap's table of functions|Chosen. No LWLock is held there. It misses `VACUUM`, `CLUSTER`, index builds, large objects and logical messages.|

|What it waits for|Verdict|
|---|---|
|Its share of the rate|Rejected on paper: without a limit, the log's rate is unknown.|
|A short total backlog|Rejected on paper: other writers could starve it.|
|Its own `XLogFlush`|Rejected on paper: no signal interrupts that, and nothing overlaps the round trip.|
|The commit of its previous batch, which the WAL writer writes|Chosen.|

A batch has 256 kB beside short commits, or 2.5 ms of a rate limit if that is less, and at least 32 kB. Without such commits it has 50 ms of
the limit. With neither, nothing waits. These sizes were not tuned.

pgbench offered 1,000 single-row TPS on 16 connections, beside statements on rows of 1 kB. Runs alternated, each on a new cluster, with
development builds on four cores of a busy machine. A paused object store imposed the limit.

|Statement|Limit|TPS before|TPS after|p99 before, ms|p99 after, ms|Seconds before|Seconds after|
|---|---|---|---|---|---|---|---|
|`INSERT`, 120,000 rows|None|699, 906, 770|998, 998, 1,016|73–103|28–34|1.6–2.1|2.4–4.5|
|`UPDATE` of them|None|816, 351, 648|1,021, 912, 996|87–247|31–63|1.9–2.7|2.9–5.7|
|`INSERT`, 20,000 rows|4 MB/s|7, 16|939, 933|2,820|22–36|5.0|5.3|
|`INSERT` alone, 100,000 rows|None|||||1.15, 0.99, 1.02|0.92, 0.87, 1.30|
|`INSERT` alone, 15,000 rows|4 MB/s|||||3.74, 3.75|3.74, 3.74|

The bulk statement bears the cost, and holds its locks longer. Beside short commits it writes about 512 kB in each round trip
to the log, which computes to 50 MB/s at 10 ms. Under the limit, a `statement_timeout` of 500 ms ended it after 503 ms.

## Evidence

A cluster test pauses the object store, writes until `branch show` names the shard and the object store as the cause,
commits at the floor, erases the page server, and checks that the limit ends by itself and that no row is missing.
A seeded simulation checks that a short commit queues behind at most two batches, and that a bulk transaction without
other commits keeps its throughput.
`bulk_statement_waits_for_its_batches_beside_short_commits` covers the hook: 20 MB took 64 round trips to the log, and 2.9 on 204a753, which lacks it.
