# Importing a running server

**Problem.** A 40 TB database must move in with seconds of downtime, without a second full copy on any local disk, and
an interrupted import must leave nothing that a user can mistake for the database.

## Getting a consistent state

|Option|Why not|
|---|---|
|Logical copy|Rebuilds every index, and logical replication carries neither DDL nor sequences|
|A stock standby on a local disk, stopped and then imported|Needs a disk of the database's size, and cannot follow during the second copy|
|A base backup stored as is, then the source's WAL as the branch's log (chosen)||

The stored pages are fuzzy: torn, or newer than the LSN that they are stored at. That is harmless for the reason that
stock recovery of a backup works: during a backup the source logs an image at each page's first change. So import needs
no redo code of its own. The versions before the backup's end are wrong, and must be unreachable. The cutover therefore
publishes the name, the horizon and the start of history in one transaction, after the server has started and committed.

## Reading the source

|Option|Notes|
|---|---|
|`pg_basebackup` and `pg_receivewal` as child processes|They bring TLS and every authentication method. But `pg_receivewal` cannot create a temporary slot, and a leaked permanent slot fills the source's disk|
|`pg_backup_start`, then `pg_read_binary_file` on many connections|Parallel reads, but we would have to verify checksums and skip temporary and unlogged files ourselves|
|Our own replication client (chosen)|One connection with a temporary slot. The source verifies its checksums|

I expected the single stream to be the bottleneck. It is not. Development build, 2.1 GB order database, three shards, S3
latency on, files on tmpfs, 32 cores at a load average near 100, four runs of each in alternating pairs:

|Work|Seconds|
|---|---|
|`pg_basebackup` to `/dev/null`, the bound|1.8–2.6 (eight runs)|
|Import, when a shard stops receiving while it compresses and uploads a buffer|8.1–10.4|
|Import, with three buffers of each shard stored in the background|5.1–5.8|
|Cutover|0.3–0.8 (eight runs)|

One blocked shard stalls the stream for all the others, which explains the gain. Several streams would matter only once
the shards can take more than about 1 GB/s, or on a link that limits each stream. That is not built. `benchmarks/import.sh`
repeats the measurement.

## A wrong first design of the cutover

At first a failed cutover could simply be repeated. But by then the import has stopped following, and an operator who
sees a failure sends writes back to the source. The repeat would have succeeded without those commits. Now the record
names the request that stopped the import; its own retries continue, and any other request needs `--force`.

## Still one stream

Between separate machines one TCP stream carried 80–185 MB/s, and a host received about 400 MB/s in all. Several streams
could therefore gain two to five times there, where 40 TB take 2.5 to 6 days. They need the second option above, and
several compute agents to go beyond one host's link. Neither is built.

## Repeated attempts

One `database create` on 200 nodes failed with `LSN went from 0/0 to 0/6214F8 during a bulk load`. The agent repeats the import of
`initdb`'s files on all shards when a route changes or one shard fails, without stopping the earlier attempt. A shard that had committed
that attempt refused the next, at its start or, with this message, at its end. The cause was found by reading; that run left no log.

Each shard now stores a random `ImportId` with its first state, and acknowledges every attempt with that ID. Comparing LSNs was rejected,
because two runs of `initdb` end at the same LSN with different files. The test is `overlapping_and_repeated_attempts_of_one_import_all_succeed`.
