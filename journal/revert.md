# Reverting a transaction

## Problem

After a bad update, moving `writes` back abandoned every later commit. The runbook's shell recipe kept them, but exported each
whole table twice for each transaction, locked it against writers, and left every table without a primary key damaged.

## Finding the live row

|Option|Result|
|---|---|
|Compare values|In a prototype, it restored 105 prices that the application had refunded on purpose|
|Match by primary key|It silently wrote wrong data after a reused key, after `id = id - 1`, after `CLUSTER` without a key, and after a change of type|
|Follow the row's heap records through the WAL, and write by `ctid` and `xmin`|Chosen. A rewrite or a changed layout is refused|

Other transactions' writes apply at their commit record, so no commit status is looked up. A withdrawn speculative insertion is
ignored, because its TID is reusable before its transaction ends. A move between partitions must be paired: as a separate delete and
insert, a conflict of the insert would leave the row twice.

## Reading the earlier values

|Option|Result|
|---|---|
|A dirty snapshot on one server|In a prototype, the read pruned the old TOAST chunks|
|Decode raw pages|Needs every type's code outside PostgreSQL; not built|
|Two servers for each transaction|The recipe's way: 63 s for 40 batches|
|The fewest states that cover all versions' intervals of visibility|Chosen. 10,000 transactions took 7.1–10.1 s|

A transaction can write a row before the scan's start, and commit between two of the mistake. The first read then finds nothing, and
is repeated in a later state. It cannot find another row, because the uncommitted version occupies the TID.

## Acting once

|Option|Result|
|---|---|
|A progress table in the database|Appears in dumps and publications, and users can drop it|
|Progress in etcd|Is not atomic with the commit|
|A transactional logical message that lists the rows|Chosen. The scan reads that WAL anyway, and a branch inherits exactly the markers of its history|

A marker names a row by the mistake's first XID and last write. So a command with an overlapping set of XIDs gets a conflict, instead of
inserting a deleted row again. Two advisory locks end every earlier session before the log's end is read. The shim lets only a superuser log such a
message, because a forged one would make a reversal skip rows.

## Where it runs

The agent has a superuser's socket, the log and a disk, and a controller must stay responsive. So the leader only supervises the job and
creates its branches. A job keeps no state, and starts again after any failure, which repeats its scan.

The first version refused over 20 million rows, to protect the memory of production's host. The per-row collections now live in mapped
files instead. With 400,000 rows, the agent's anonymous memory rose from 58 MB to at most 230 MB, with the peaks while it read WAL.

## Constraints and locks

`session_replication_role = replica` disables triggers, and with them foreign keys and deferrable unique constraints. Those are checked
after all writes, which permits cycles and cascaded keys. A violation rolls back, and the next attempt leaves those rows out. Other
violations are found by bisection. Rows are written in the reverse order of the mistake, which makes key shifts succeed in one pass. A
cycle of unique values stays a conflict.

A dry run is the same code on a temporary branch, so it finds constraint conflicts and takes no lock on production. `--batched` rehearses
likewise, which writes every row twice.

`SET ROLE` to the table's owner was rejected, because a check function can run `RESET ROLE`. A temporary `SECURITY DEFINER` function
cannot be left.

That function has the `search_path` of the owner's new sessions, because a check's function often calls another without a schema. The application's own path is
not in the WAL. The reversal's statements qualify each function, because `public.unnest(text[])` would match better than the built-in one.

An owner without `USAGE` on the table's schema is still refused. A `GRANT` inside the transaction changes a catalog, so that the reversal could not be reverted. A statement
that a superuser has prepared is parsed again as the owner after any invalidation. Planning as a superuser would evaluate the owner's functions.

A large reversal among transactions that lock two rows is always in a deadlock. It gives way after 50 ms, and takes table locks from its third attempt.

## Keys that pass to another row

The reversal of a deleted and reinserted key deletes and inserts too. An `UPDATE` that waited for the deleted row then changed nothing,
and between two batches the key was absent.

|Option|Result|
|---|---|
|Write the pair as one `UPDATE`|Cannot assign a `GENERATED ALWAYS` column, needs the application's key, and does not help after `id = id - 1`; not built|
|Write all such rows in one transaction that locks their tables|Chosen. A statement takes its snapshot after its table locks. Writers wait for that whole transaction, also with `--batched`|

## Writes without WAL

`history` lists no small transaction and no insertion, so their unlogged and foreign tables went unnoticed. PostgreSQL's statistics omit foreign
tables. The shim now tests each statement's open targets, and only after a match or a `COPY` reads the transaction's locks and logs those
tables' OIDs. That record does not make a commit wait for the log.

A subscription writes without statements, and earlier releases logged nothing, so the first version printed a warning whenever such a table existed.
Workers now always read their locks. Each log records where this release's WAL begins, and an earlier commit is refused until every such table is skipped.

## What failed

- A rewriting `ALTER TABLE` logs every row as an insertion. With its catalogs skipped, the reversal deleted them all. A table is now refused if the mistake
  created its file, unless that is the table's first.
- The reversal of +5 and −5 wrote no version, so a later reversal of +5 alone with `--add` subtracted 5. A row of several transactions is now always written.

## Results

[The benchmark](../docs/performance.md#reversals) misses its targets for large mistakes. In the first version, unoptimized, 400,000 updated rows took 7 s for two
passes over the WAL and the servers' starts, 3 s to read, 10 s to write, and 3 s to read the reversal's own WAL.

**The limit for a large update.** These are a stock backend's CPU times for the writing statement alone, with 100,000 rows and one run each on a busy
machine. The mistake took 3.8–5.7 µs for each row.

|Statement|µs for each row|
|---|---|
|The plain inverse `UPDATE`, which a reversal cannot know|5.8|
|Values, `ctid` and `xmin` from `ROWS FROM`, with each row returned|8.5|
|The same with `unnest` in the select list. Chosen|7.4|
|That with nothing returned; with only a summary; with one array|7.2; 7.5; 10.2|
|The second statement in the mistake's own order|10.7|

So the write alone takes 1.6–1.9 times the mistake, and reading the stored values back is nearly free. The target of 1.5 needs a write that bypasses the
executor, and with it the table's checks. A deletion maintains no index and logs no values, so its reversal is bounded by an `INSERT`, not by the mistake.

**Waits.** A TID scan fetches its pages one at a time, and a temporary branch has none cached. The job now announces 512 blocks at a time through a setting, because
`pg_prewarm` reopens all of a table's segments at each call. The archive is read with 32 requests in flight, and four threads reduce the WAL to events. [Index and TOAST
pages](reversal-prefetch.md) followed later. Reading does not overlap writing.

The tracker equals a simulated heap for 300 seeds. On a cluster, 45 further seeds of `random_reversals_match_model` gave 1,284 clean rows, 225 merged
ones and 490 conflicts, each as its model predicts.

## Before and after d4f028b7

That commit prefetches the pages, reads versions with TID scans, reads the WAL in parallel, maps the spool, caches table definitions between batches, and omits the last
WAL pass. **These runs measure those changes together,** so the gain of each is unknown. Release builds of its parent cc4c36cb and of cf68c812 ran
`benchmarks/revert.sh` alternately on a quiet machine, beside 12,000 TPS. cf68c812 also has two changes to warming, 00d65c6c and 57f0dc76.

|Reversal of|cc4c36cb, s|cf68c812, s|Ratio of the medians|
|---|---|---|---|
|10,000 scattered rows after the load, dry run|26.31, 29.52, 30.50|26.32, 26.45, 26.66|0.90, inside the old range|
|The same mistake, applied|3.75, 3.90, 5.01|5.10, 5.56, 5.74|**1.43, slower**|
|300,000 updated rows|10.06, 11.02, 11.46|7.21, 7.38, 7.67|0.67|
|300,000 deleted rows|8.11, 7.74, 8.60|6.47, 6.94, 6.54|0.81|
|300,000 updated rows, `--batched --jobs 8`|12.42, 11.56, 12.39|8.87, 8.30, 8.54|0.69|
|10,000 scattered rows, then 500 MB of WAL|4.52, 4.50, 4.19|2.27, 2.27, 2.12|0.50|

Every checksum matched. The virtual CPUs waited 69 s in total for their host in the third old run, and 2–14 s in the other runs.

- The first case did not gain, and its applied reversal regressed. [The later profile](reversal-prefetch.md) has the causes. It starts seconds after the load, and its reversal also scans the WAL of the dry run's 26 s.
  The same mistake takes 2.1–2.3 s as the last case.
- During the reversal of the large update, the writers reached 9,345–10,353 TPS before and 8,596–8,950 after, over a shorter time. During the mistake itself they reached 5,095–5,656.
