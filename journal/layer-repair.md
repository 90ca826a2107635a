# Repairing a damaged layer

## Problem

A repair discarded the damaged run and all later ones, and ingested their WAL again. After the loss of one 4 MB layer of a 307 GB database,
reads of an unrelated table failed for 132 s. With a month of WAL, that computes to 4.5 days.

## Options

|Option|Verdict|
|---|---|
|Require an operator for a long rewind|Rejected: the WAL can expire meanwhile|
|Upload the disk cache's copy under the same name|Chosen as the first step. It needs no WAL and no new manifest|
|Ingest the run's LSN range into a private branch, and exchange the run|Chosen. It reuses ingest, bulk loads and merges unchanged|
|Rebuild only the layer's keys|Added with [range jobs](range-compaction.md). It decodes the same WAL, but stores no other page. If ingest reads one, as for a copy of a database, the read is refused and the rebuild starts over with all keys|
|Upload an earlier version from the bucket, or the secondary's cached copy|Added before the rebuild. They are the only sources for an import|

A manifest's durable LSN now never falls, which removed the transaction that protected a rewind from WAL deletion
([deletion-barrier.md](deletion-barrier.md)), and its steps in the cleanup model. A rebuild that loses its WAL changes nothing.

Three other dependencies on the damaged object had to go:

- A cold read fetches the indexes of all older runs in one round, and any failure failed it. It now fails only if a round loads nothing new.
- The repair first verified all older runs. It now starts with the objects on which a read has failed, and verifies the rest beside that.
- A starting ingest reads keys that never change or do not exist, and so reached the first state. It now copies their values every 64 MB of WAL.
  Extra snapshots of the documents were rejected: a later run can refer to the parts of a snapshot, so a rebuild must store the same ones.
  The first version put the copies at the batch's first LSN, which broke the batch's order and stopped ingest. The outage cases found that.

## Result

With 9 GB of pages and 230 MB of WAL, one 3.4 MB layer was removed and the page servers restarted. In one run, no read of an unrelated table
failed, and the run was rebuilt after 3 s. `outages_and_repairs_change_no_read` deletes a third of a branch's objects during the model's other steps.

## The lost layer's other keys

An index was stored only in its layer. After a loss, every key between the layer's first and last might have been in it, so an unchanged table
between two changed ones was unreadable.

|Option|Verdict|
|---|---|
|The key range of each relation in the directory|Rejected: unchanged pages of a changed table still fail|
|All keys in the directory|Rejected: directories stay in memory, and a large shard has 5 GB of indexes|
|A second object for each layer|Rejected: twice the objects and requests|
|**One object with the index sections of up to 128 layers**|Chosen. It adds 0.10–0.16% to the written bytes, and a preload fetches all indexes with few requests|

Three faults appeared on the way:

- Ingest did not copy a value that the same batch changed. With few large transactions that was the case in every batch, so the chain
  still reached the lost layer. The copy now includes the batch's changes.
- The fault case still failed, on block 5 of `pg_class`. The session that wrote the two rows had also pruned that page, so the lost layer did have a
  change of it. The case now vacuums `pg_class` first.
- A rebuild named one of its temporary objects twice in a deletion. MinIO's reply then lacked a key, and the branch's deletions stopped for good.
  The in-memory store accepts that, so only a cluster showed it.

Merging around damage also removed a protection. The failing merge had kept the state at the run's start, which a rebuild reads, while the repair's
record kept only the WAL. A repair that outlasted the retention and was then restarted lost the layer for good. A shard now does not advance
a branch's horizon while that record is pending (`repair_that_outlasts_the_retention_rebuilds_the_layer`).

## The state that ingest reads

At 32 GB, one lost layer failed every read of a new table. A repetition that printed the errors showed two causes:

- The benchmark's session first needed `pg_aggregate` after the loss, and the layer held that catalog page. It now loads its catalogs earlier.
- A fold had put the shard's whole state into one layer, including the copies of every 64 MB, so the restarted ingest stopped.

|Option|Verdict|
|---|---|
|Copy the state more often|Rejected: an idle branch has no LSN for a copy, and the horizon passes the last one|
|A layer of its own for the state|Rejected: its loss has the same effect, and each flush gets another object|
|Continue ingest without the state|Rejected: the relation sizes decide which changes are stored|
|**Append the state's last blocks to the index copy**|Chosen. It needs no new object or directory format, and a read uses it only after a failure|

The tests are `last_versions_of_duplicated_keys_survive_the_loss_of_all_layers` and `lost_layer_with_the_ingest_state_stops_no_ingest`.
