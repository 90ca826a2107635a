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
|`pg_backup_start`, then `pg_read_binary_file` on many connections|Parallel reads, but we must verify checksums and skip temporary and unlogged files ourselves. [Chosen later](#a-parallel-copy-that-resumes) for stock sources|
|`BASE_BACKUP` through our own replication client (chosen first)|One connection with a temporary slot. The source verifies its checksums|

I expected the single stream to be the bottleneck. It is not. Development build, 2.1 GB order database, three shards, S3
latency on, files on tmpfs, 32 cores at a load average near 100, four runs of each in alternating pairs:

|Work|Seconds|
|---|---|
|`pg_basebackup` to `/dev/null`, the bound|1.8–2.6 (eight runs)|
|Import, when a shard stops receiving while it compresses and uploads a buffer|8.1–10.4|
|Import, with three buffers of each shard stored in the background|5.1–5.8|
|Cutover|0.3–0.8 (eight runs)|

One blocked shard stalls the stream for all the others, which explains the gain. Several streams would matter only once
the shards can take more than about 1 GB/s, or on a link that limits each stream. `benchmarks/import.sh`
repeats the measurement.

## A wrong first design of the cutover

At first a failed cutover could simply be repeated. But by then the import has stopped following, and an operator who
sees a failure sends writes back to the source. The repeat would have succeeded without those commits. Now the record
names the request that stopped the import; its own retries continue, and any other request needs `--force`.

## A parallel copy that resumes

Between separate machines one TCP stream carried 80–185 MB/s, and a host received about 400 MB/s in all. So 40 TB took 2.5 to 6 days
(computed), any restart lost all of it, and the source kept that time's WAL, because the one connection streamed it only afterwards.

**Invariant.** The log has an image of each page at its first change after the start LSN. A page may then be read at any time until the
end LSN, and more than once. Backup mode gives that while its session lives, and `full_page_writes` gives it otherwise. The copy records the
loss of the session, the follower records any checkpoint or change that shows the setting off, and whichever comes second fails the import.
A run of the source that starts with the setting off and crashes before a checkpoint leaves neither sign, and such an import completed. Its rows were right in that
test, because redo compares page LSNs, but the invariant was broken. The checkpoint that ends crash recovery has the type of a shutdown's, so any two consecutive
shutdown checkpoints during the copy now fail the import. Accepting a run in which a session of the import saw the setting on was rejected, because a reload can
precede its WAL record. The test is `interrupted_import_fails_after_source_run_without_checkpoint`.

|Question|Chosen|Rejected|
|---|---|---|
|Where do finished parts live?|Each is an ordinary bulk load at LSN 1, 2, 3 and so on. Manifests, fencing, moves and the orphan scan need no change, and a repeated page just has a later version|Staged runs outside the manifest need their own protection from the orphan scan, and a final merge that can be lost too|
|What is a checkpoint?|One position in key order, every 30 s. The connections read adjacent 2 MB chunks, so one large table is also parallel, and parts do not overlap|A set of finished 1 GB segments has 40,000 entries, and a publication for each makes as many runs in every shard|
|Which slot?|A temporary one, with `wal_keep_size` for outages|A permanent one needs `max_slot_wal_keep_size`, which is the same bound, and somebody must drop it when the agent is lost|
|Backup mode after a resumption?|None, because the setting is on|`pg_backup_start` forces a checkpoint, which can delete the WAL that the follower is about to request|
|A Branchline source?|Still `BASE_BACKUP`|`pg_read_binary_file` sees only its placeholders|

The last load has the highest tier. Otherwise compaction would merge it with the first flushes, which could then not be rebuilt from WAL.
Transaction status and the control file are in the first part, so that they are close to the start LSN even after days. That part has no checkpoint inside it.

The previous release against a development build with an unoptimized agent, alternately, on loopback with S3 latency. Source and cluster shared three cores at a load
average above 50, so this compares CPU cost and cannot show a gain from parallel connections. That gain has not been measured.

|Source|One base backup|Four connections|The same, with the larger heap|
|---|---|---|---|
|Empty, about 1,000 files|0.6–1.3 s|1.2–1.5 s|0.9–1.2 s|
|pgbench, 620 MB|2.0–2.9 s|2.9–5.4 s|2.4–2.9 s|
|Page faults on that source|6,500|460,000|16,500|

I had expected the round trips to be the cost. It was glibc, which returned the backend's buffers to the kernel after every 2 MB chunk. One untouched
16 MB allocation in each session raises its threshold. Each small file still takes one round trip.

Several agents for one import, which would exceed one host's link, are not built. The test is `import_equals_its_source_after_random_kills`.

## Repeated attempts

One `database create` on 200 nodes failed with `LSN went from 0/0 to 0/6214F8 during a bulk load`. The agent repeats the import of
`initdb`'s files on all shards when a route changes or one shard fails, without stopping the earlier attempt. A shard that had committed
that attempt refused the next, at its start or, with this message, at its end. The cause was found by reading; that run left no log.

Each shard now stores a random `ImportId` with its first state, and acknowledges every attempt with that ID. Comparing LSNs was rejected,
because two runs of `initdb` end at the same LSN with different files. The test is `overlapping_and_repeated_attempts_of_one_import_all_succeed`.
