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

The thread that forwards WAL to the log sleeps. This covers every source of WAL, but small commits queue behind the bulk
writer's bytes. Delaying each backend by its own WAL volume would be fairer. It was not built: unmodified PostgreSQL has
no hook inside a bulk statement, and the shim's I/O calls run under buffer locks.

## Evidence

A cluster test pauses the object store, writes until `branch show` names the shard and the object store as the cause,
commits at the floor, erases the page server, and checks that the limit ends by itself and that no row is missing.
