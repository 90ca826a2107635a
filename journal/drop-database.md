# Branching inside DROP DATABASE

## Problem

`dropdb` in PostgreSQL 18 takes these steps: it sets `datconnlimit = -2` in place and flushes that record, deletes the
row, discards the database's buffers, forces a checkpoint, logs and performs the removal of the directories, and commits.
Only the row deletion is transactional. Other transactions commit during the checkpoint, so "the second before the
mistake" often lies inside this sequence. Stock recovery to such a point gives a database that refuses connections, with
or without files.

## Options

|Option|Verdict|
|---|---|
|Move the branch point to before the in-place update|Rejected. The branch would lose other transactions that committed before the target.|
|Hold back both the mark and the removal until the commit|Rejected. If the statement is cancelled after the buffers were discarded, a server that has read the page again would see a valid database whose cached pages are stale. The in-place record may also carry no XID.|
|Repair the row with SQL after each start|Rejected. It needs the old connection limit anyway, and adds a transaction that the parent never had.|
|Store the mark as logged, and undo it at the next shutdown checkpoint; hold back only the removal|Chosen.|

Every read-write start begins with a shutdown checkpoint, so that record means "no process that knew of the drop is
left". The shard that owns the `pg_database` page keeps the old limit, and writes the page back at that record. Every
shard keeps the pending removal, and applies it at the transaction's commit or abort. No shard asks another: the log
sends aborts, forced-sync commits and shutdown checkpoints to all shards.

The undo is at the end of the checkpoint, but a new branch normally reads at its fork point without waiting for its own
log. The start state therefore has a flag, and only a start that has it waits for the checkpoint to be ingested.

`ALTER DATABASE SET TABLESPACE` logs its removal after its commit and without an XID, so that applies at once. A failed
`CREATE DATABASE` logs one before its abort, which is why aborts apply removals too. `DROP TABLESPACE` is also logged
before its commit; storage keeps the empty directory.

The undo applies only if the transaction has no end in the WAL; see [bug-411](bug-411-database-after-unfinished-drop.md).

## Evidence

A test branches at every record of a `DROP DATABASE` before the commit, starts stock PostgreSQL on each branch, and checks
the connection limit, the rows, the index and the visibility map. The surviving database takes writes, passes to a
grandchild and can be dropped again.

## Difference from stock PostgreSQL

A crash inside `DROP DATABASE` leaves the database valid and whole, where stock PostgreSQL leaves it invalid. Replaying
such a branch's WAL on stock PostgreSQL gave the stock result, until [bug 2147](bug-2147-undone-drop-in-archive.md).
