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
|Rebuild only the layer's keys|Not built. Ingest reads other keys, as for a copy of a database, and it must decode the same WAL anyway|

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
