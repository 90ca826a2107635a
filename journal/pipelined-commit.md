# One flush in flight, or a pipelined commit

## Problem

PostgreSQL holds `WALWriteLock` during `fdatasync`. A commit that arrives during a flush waits for it, and then for its
own. With a local disk that is cheap. Here a flush is four thread wake-ups and two remote fsyncs. In a sample of 64
writers at their limit, 54 were waiting for that lock.

## Options

|Option|Verdict|
|---|---|
|Release `WALWriteLock` inside `fdatasync`, and take it again|Keeps PostgreSQL's flush position true. Rejected on reading `XLogWrite`: it then stores its private write position, which the shim cannot see, and an older value would let a recycled WAL buffer be written.|
|Let waiters send their records early, from `sem_wait`|The next leader flushes everything inserted so far, which includes a commit that is microseconds old. It still waits a full round trip. Not built.|
|Make commits visible at once, and hold each reply until the log has caught up|Every read would wait for the quorum under write load, and `dblink` would leak. Not built.|
|Stock synchronous replication|A cancel reports success and exposes the row.|
|Return from `fdatasync` at once, and wait for the quorum inside PostgreSQL's wait for a standby|Built, and the default.|

## Making it safe

The flush position is then ahead of the quorum, so every caller of `XLogFlush` and `GetFlushRecPtr` was checked. Most
protect local files, which a crash discards.

|Exposure|Guard|
|---|---|
|A cancel or a termination ends the wait|SIGINT and SIGTERM are blocked from the pre-commit callback on, and flags that are already set are put aside.|
|`synchronous_commit = local` or `off` skips the wait|The setting is overridden for the commit.|
|WAL senders and decoding read to the flush position|Flushes wait again while such a process lives. Delaying its `send` calls was the first plan; it would limit a base backup to one buffer for each round trip.|
|Two-phase commands|Flushes wait again during them.|
|The shutdown checkpoint, after which the agent appends|Its flush waits.|

The first version treated `PREPARE TRANSACTION` like a commit. The test with two paused log servers then saw it in
`pg_prepared_xacts`, because PostgreSQL lists it before that wait. A transaction manager could have decided to commit on
a prepare that was then lost.

## Measurements

`benchmarks/data-path.sh`: pgbench at scale 100, 64 clients, on a 32-core machine that ran nothing else, with all nodes
on one disk. This is **one run** of 6 s for each cell, and its host was noisy.

|Server|Closed loop, TPS|p50, p99 there|p50, p99 at 12,000 TPS|
|---|---|---|---|
|Stock, local fsync|14,613|3.8, 10.0 ms|4.3, 32 ms|
|One flush in flight|9,416|5.6, 21.9 ms|7.5, 46 ms|
|Pipelined|12,884|4.3, 12.2 ms|4.3, 30 ms|
|Pipelined, cache 1/8 of the data|13,083|4.3, 11.2 ms||

The order workload on a machine at a load average of 80 to 100, alternately, with 64 writers:

|Measure|One flush in flight|Pipelined|
|---|---|---|
|Closed loop, TPS, one run|11,604|20,332|
|p50 at 12,000 offered, four runs|6.0, 2.4, 2.0, 5.0 ms|2.6, 1.3, 2.5, 5.8 ms|
|p99 in those runs|28, 53, 10, 62 ms|14, 5.7, 12, 28 ms|
|Flushes in a run|2,400–8,000|32,000–69,000|
|Agent CPU for each transaction, two runs|22, 11 µs|42, 22 µs|

The medians there follow the shared disk more than the mode. The cost of pipelining is twice the agent's CPU; the log
servers' did not change. `branchline.pipelined_commit=off` keeps the other design.

After the writer began to batch (log-commit-path.md), the modes were alternated again: the order workload with 64
writers, three runs of 2 s, at a load average of 120 to 140. The delay came from a preloaded library that held each log
server's acknowledgements in a queue.

|Added delay|Measure|One flush in flight|Pipelined|
|---|---|---|---|
|None|Closed loop, TPS|18,196, 17,712, 20,196|24,868, 28,739, 26,706|
||p50 at 12,000 offered, ms|2.30, 2.75, 1.80|1.64, 1.36, 1.70|
||p99 there, ms|8.8, 13.6, 6.4|5.5, 13.2, 6.7|
|2 ms|Closed loop, TPS|7,355, 7,721, 7,711|15,486, 14,504, 15,879|
||TPS at 12,000 offered|8,752, 7,328, 8,577|11,079, 11,997, 12,006|
||p50 there, ms|6.67, 8.13, 6.89|3.81, 3.45, 3.51|

Pipelining gains 1.3 to 1.6 times on loopback, although the writer has mostly one batch in flight there: backends do not
queue on `WALWriteLock`. With the delay it gains 1.9 to 2.1 times.

## Later checks

The tests now also terminate the committing backend, run `COMMIT PREPARED`, and start logical decoding while a pipelined
commit waits for the quorum. None exposed a commit.

One run of the `PREPARE TRANSACTION` case hung. The likely cause: the command first waited for all earlier WAL, with no
wait event, so the test never saw it reach its flush. That wait was redundant, because the command's own flush covers the
earlier WAL. Removing it also saves a round trip.

## Explicit flushes

A transaction without an XID waited only if its last record was flushed and was no pruning. An extension that called
`XLogFlush` and then read a table therefore ended before the quorum had its record. A test with two paused log servers
showed the same for a rollback after the flush, `pg_switch_wal`, `CHECKPOINT`, and polling of `GetFlushRecPtr`.

|Option|Verdict|
|---|---|
|Wait at commit unless `pgWalUsage` counts exactly one record, a pruning|Sound at commit, but a query that prunes two pages waits again|
|Read the transaction's records from the WAL|A record without an XID does not name its process|
|Any other check at commit|Misses a rollback, a result that is sent inside the transaction, and a background worker without a transaction|
|Wait inside the flushing call|Chosen. It is stock PostgreSQL's contract, and costs readers nothing|

The wrappers go into the table of built-in functions, and into a library's imports when PostgreSQL loads it. The shim sees
that by replacing `dlopen`. The check of the last record remains for calls that bypass the imports.

## What remains

A commit wakes the agent's writer, two log servers, the writer again and the backend; log-commit-path.md has the timeline.
Sending from the backend itself would remove one of those wake-ups, and only when nothing is in flight. It would put the
log protocol into every backend, and a TLS session cannot be shared between processes. It was not tried. Hot rows need
[early lock release](early-lock-release.md).
