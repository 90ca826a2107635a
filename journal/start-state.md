# Storing the state outside relation pages

## Problem

A server starts at any record boundary without replaying WAL. It needs fork sizes, counters, unfinished transactions
with their locks, prepared transactions, relation maps and the list of SLRU segments, all as of that LSN. Some of this
changes with every transaction, and reading it may not cost time in proportion to the history.

## Options

|Option|Verdict|
|---|---|
|One key per fork size, and a range scan at the start|Rejected without a measurement. A scan cannot use layer filters, so it visits every run, and it must skip one version per extended block. The page store dropped its scan operation as a result.|
|Snapshots at intervals, plus replay of the WAL since|Rejected. A start would depend on the log servers or the archive, and on the interval.|
|Typed deltas that the page store applies|Rejected. The store applies one delta at a time to bytes, so each would decode and encode the whole value.|
|Typed documents whose stored value is a snapshot followed by changes|Chosen.|

With the chosen form, applying a delta is an append, and the reader decodes once. Ingest has the document in memory, so
it writes a new snapshot when the changes outgrow the last one. A read then costs at most about twice the snapshot, and a
change costs at most about twice its own bytes. Ingest and reads share one `apply_change`.

There are three documents: `Relations` on each shard, and `Transactions` and `Files` on the first. The last two are
separate because a large, rarely changing snapshot would let a long chain of per-transaction changes build up behind it.
A start is one look-up on every shard and two more on the first, all concurrent.

## Details that were decided by PostgreSQL's behavior

- **Sizes are per shard.** A shard sees only its own pages, so it knows a lower bound, and the client takes the maximum.
  The alternative, sending every block number to the first shard, would make that shard's ingest grow with the whole
  database's write rate. The bound survives a split unchanged.
- **Running XIDs are ranges.** An XID that is below a logged one but absent from the WAL may be in use, so a gap counts
  as running. A jump of the counter by 2^31 is then one range.
- **SLRU segments are listed.** `TruncateCLOG` returns early unless it finds an old file in the directory, so a server
  that only had the pages it reads would never log a truncation.
- **Small files travel in `XLOG_NOOP` records.** A logical message was the first idea, but any role may call
  `pg_logical_emit_message`, and could then write `postgresql.auto.conf`.
- **The timeline history file names no parent.** A standby start fabricates a checkpoint before the start LSN. Shortly
  after a promotion, that is before the true switch point, and PostgreSQL would refuse the timeline. This was found by
  reading `xlogrecovery.c`, not by a failure.

## Evidence and wrong guesses

The tests write a branch's whole data directory through the page protocol and start stock PostgreSQL on it. One starts
300 XIDs, 200 multixacts and 300 members before 2^32, and compares every SLRU segment with the primary's files byte for
byte, before and after truncation and on branches on both sides of the wraparound.

- That comparison found one difference: storage deleted `pg_commit_ts/28028` and PostgreSQL kept it. The segment's
  nominal end wraps past 2^32, so PostgreSQL considers it recent. Deleting it was harmless, but storage now does the same.
- A first test of logical size expected `pg_relation_size`, and was 7 of 96 blocks short. PostgreSQL does not log the
  empty blocks that it adds ahead of a bulk insert.
- After a bad record, ingest first stopped at the last record that its own shard had received. A branch between that
  record and the bad one was then unreadable. It now advances to the boundary just before the bad record.
- A test that ingests arbitrary records found a panic: a checkpoint with a next XID near 2^64 overflowed the counter. It
  also showed that copying a directory of absent pages never yielded its thread.

The suite cuts each operation at three records. A longer run with `BRANCHLINE_TEST_CUTS_PER_STEP=25` passed too.

## Limit

`Relations` is read and sent whole, so a start grows with the number of relations, and not with their sizes. With cached
layers, one shard and a development build on a heavily loaded machine, fetching the start state took a median of 6.6 ms for
a pgbench database, 6.2 ms with 1,000 more relations that total 40 TB, and 35 ms with 100,000.

## With the metadata of 40 TB

`benchmarks/large-database.sh` gives a real cluster's database 128 shards, each with 39 synthetic runs that name 28,082
layers, as well as 40,000 relation segments and 1,812 transaction status segments after seven wraparounds. A manifest
then has 1.1 kB, its record in etcd 199 bytes, and a shard's run directories 1.0 MB. On a busy machine, 15 of 16 starts
took 267–465 ms from `branch create` to the first row, and one took 1,089 ms. A small database took 211–397 ms.

The synthetic layers do not exist, so no start reads their indexes; a start at an old time would add two parallel rounds
of object reads. The log's archive and time index are not synthesized.

Reading the code for growth found these:

|Path|Grew with|Now|
|---|---|---|
|Loading or publishing a manifest|Shards: it read all their records, and the shard map|One record. The map's revision is a condition of the transaction|
|Background cleanup|Shards times branches, in every shard: it listed all manifests|Only branches that have a horizon|
|The orphan scan's memory|All shards' objects|Its own and retired shards' objects|
|The orphan scan's requests|Shards times objects, each hour|Objects, four times an hour. Each shard still lists all objects after a move; a prefix per shard would end that|
|A start|Shards: one look-up in each|Unchanged. They are parallel, and there are at most 256|
|A shard's catch-up after a failure|The database's WAL rate, once a shard has under 16 MB of changes in 160 MB of WAL|Unchanged, and stated in [capacity.md](../docs/capacity.md). Flushing more often would multiply the runs|
