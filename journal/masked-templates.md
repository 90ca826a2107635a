# Masked templates

## Problem

Every test branch had every customer's data. Masking a branch by hand did not help: `--at` a time before the masking
returned the real rows, and a server's credential could read any earlier page version of its branch.

## Where to mask

|Option|Verdict|
|---|---|
|In the planner, or in pages as they are read|Rejected. Constraints and triggers see real values, and indexes and compressed TOAST data cannot be masked page by page|
|Each test branch|Rejected. Creation would cost the size of the masked tables|
|A logical copy into a new database|It leaves nothing behind, but copies the kept tables too|
|Rewrite one branch, freeze it, and hide its past|Chosen|

A prototype counted raw markers in a child's base backup. `UPDATE` and `VACUUM ANALYZE` left 4 in indexes, 101 in
`pg_statistic` and 5,000 in a materialized view. A rewrite left the 101. So the rule is that a file which could hold a raw
value is dropped, and never cleaned in place. The page store turns a drop into a range deletion, so its pages are absent at
every later LSN, also for a client that knows the old file number.

## Hiding the past

The copy that is being masked, and each frozen version, are branches without a name record. Every command and gateway finds
branches by name, so they need no check, and a new command is closed by default. Only the resolution of a fork's source knows
templates. Descendants inherit the masking LSN in their record, and three boundaries read it: `add_fork` in the controller,
page and start-state reads in the page server, and `Lineage` in the log's client, through which the WAL service, `diff` and
`revert` read ancestors' logs.

A floor inside the log servers was rejected. A descendant's own log starts above the masking LSN anyway. The raw WAL is in
production's log, which must keep serving production's readers, and its archive is read without any log server. So only the
reader knows on whose behalf it reads. Log servers refuse a branch's credential altogether.

## How to rewrite a table

|Option|Verdict|
|---|---|
|`ALTER COLUMN TYPE ... USING`|PostgreSQL refuses it for a column in a view, policy, trigger, generated column or partition key. Dropping and restoring those is an open set. One table uses one core|
|Copy out, `TRUNCATE`, copy back|It writes each row twice|
|Build a new table, and give its files to the old one|It would have to repeat constraints, generated columns and partition routing|
|Give the **raw** files to a staging table, and insert into the real one|Chosen. The schema dump stays identical, and ranges of one table run in parallel|

The exchange updates `pg_class`, `pg_attribute` and `pg_depend` directly. That is safe because the copy has no other
session, and is discarded after any failure.

## The hash

A truncated digest collides: 32 bits do at about 77,000 rows, and `varchar(4)` far sooner. So `hash` is a permutation, an
8-round Feistel network on keyed BLAKE3, in the shim. It is not a standardized cipher such as FF1, whose implementations take
one radix, where text needs one for each character. The cost of never colliding is that a value's shape stays visible.

- Text is permuted without its case, which is then restored. Otherwise `citext` joins and indexes on `lower(email)` break.
- An integer stays within its number of digits and its smallest type. A permutation of all of `int4` would break a join with
  `int8`, and would leave the column's sequence no unused range.

The first version kept equal *texts* equal, which is not the column's equality. Checking foreign keys hid that only for declared joins.

|Case|Effect|Now|
|---|---|---|
|Nondeterministic collation|0 of 2 rows joined|Refused. ICU's equivalences are an open set|
|`numeric(6,-2)`|The column rounded the hash|Refused. Keeping trailing zeros would shrink every integer's range|
|`citext` with `İ` or the Kelvin sign|Two letters share a lowercase form, which no permutation can follow|The statement checks `lower(hash(v)) = hash(lower(v))` for each value, in the database's own locale|
|`timestamp(0)`, or `date` joined to `timestamp`|Rounded, or a different permutation; found by reading|Exact: one permutation keeps midnights and the digits of a fraction|

Hashing `lower(v)` for the irregular `citext` values would avoid the refusal, but would silently break their joins to `text`.

## Failures

Hashing twice would break joins silently, and a marker inside the data cannot cover the time after its own removal. So the
job never resumes. Only the controller's first call has the task, an agent that has lost the job answers with an error, and
the controller masks a new copy. A controller's failover therefore costs the whole run.

## Deleted rows of kept tables

A table whose columns are all kept used to share production's pages unseen. Its dead rows and free space then gave a branch's
superuser erased customers, and the values of a column whose creation was rolled back.

|Option|Verdict|
|---|---|
|Rewrite every table|Safe, but nothing stays shared|
|Trust the statistics' counters|They restart at a crash, and miss the free space of imported pages|
|Vacuum, and zero the free space of each page|Shares the most, but needs a new WAL-logged page change in the shim. Not built|
|Scan each table, and share it only if every byte belongs to a visible row|Chosen. Any other table gets `VACUUM FULL`|

The scan compares the visible rows of a range with its tuples, and requires zeros elsewhere, padding included. We expected that to
rule out every table with updates, but our redo zeroes the space that pruning frees, so a vacuumed table passes. A clean
heap proves nothing about its indexes: after `DELETE` and `VACUUM` the heap is empty, and the index has every key. So all indexes
are rebuilt. The price is a read of every kept table, and a copy of each one that has a dead row. `--keep-deleted-rows` is for
users who trust their superusers; the marker test runs both modes.

A visible TOAST chunk need not belong to a visible row. `VACUUM FULL` and `CLUSTER` copy a deleted row that an old snapshot still
sees, and no vacuum removes its chunks afterwards. Such a table passed the scan, and a token read the value from `pg_toast`. So the
scan also compares the number of TOAST values with the number of references.

## What the marker test showed

- It reads every page with the child's own credential, for the files of both production and the child, and searches a base
  backup and streamed WAL. On an ordinary branch it must find every kind of marker, or the test fails.
- That control caught a wrong oracle: `pg_walinspect` sees no WAL from before a server's start on any branch. `pg_receivewal` does.
- A transaction that is open at the fork leaves files that no catalog names. An empty table adopts each one, and is dropped.

## Speed

A template's branch started far more slowly than an ordinary one. The masking gives every catalog a new file number, and a start
prefetched only the numbers that `initdb` assigns, so its first sessions read the catalogs one miss at a time. The template's record now has the
new range. Catalogs that never had a row are not rewritten. Neither change was measured by itself in a release build.

A refresh of 2 million rows on 4 cores took 0.5 s for the checks, 7-8.5 s for the tables, 0.1 s for the kept ones and 1.0-1.5 s for the catalogs. Stock's whole
rewrite took 4.5-5 s. In a profile, the masking's cores were idle for 30% of the time, and no function had over 5%, the hash included. The copy has a
test branch's cache of 256 MB, half the size of those tables, so we suspect that index builds and `ANALYZE` fetch the new pages back. That is not confirmed.

We expected separate cores to give production its 95%. It kept 50-71%, and 77-82% with files in memory. So the disk explains a part, and the rest is in
the 8 cores that the log servers, page servers, object store, gateway, link emulator and clients share. Whether separate machines remove that is open.

## Next steps

- Give the copy a cache that holds a table, and keep sessions open between steps.
- Pace the masking by the commit latency of the log servers that it shares with production.
- Vacuum a kept table before its scan, and read the result from the page servers, whose redo has zeroed the freed space. Nearly every table could then stay shared.
- Resume a masking after a controller's failover, by storing that its first call was sent.
- `hash` for arrays and for paths in `jsonb`, and inside expressions.
- Publish a hot set of the masked files. A template's branches start cold, because production's hot set names dropped files.
