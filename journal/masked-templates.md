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
page and start-state reads in the page server, and the lineage of the agent's WAL service. A server has no credential for the
log servers, so that service is its only way to WAL.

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

## Failures

Hashing twice would break joins silently, and a marker inside the data cannot cover the time after its own removal. So the
job never resumes. Only the controller's first call has the task, an agent that has lost the job answers with an error, and
the controller masks a new copy. A controller's failover therefore costs the whole run.

## Deleted rows of kept tables

Pruning leaves old tuples in a page's free space, so nearly every table with updates would need a rewrite, and none would
stay shared. `keep` therefore covers a column's past values too. Statistics are collected again for all tables, because a
token's login can read those. `--rewrite-all-tables` is for users whose superusers are untrusted; the marker test runs both modes.

## What the marker test showed

- It reads every page with the child's own credential, for the files of both production and the child, and searches a base
  backup and streamed WAL. On an ordinary branch it must find every kind of marker, or the test fails.
- That control caught a wrong oracle: `pg_walinspect` sees no WAL from before a server's start on any branch. `pg_receivewal` does.
- A transaction that is open at the fork leaves files that no catalog names. An empty table adopts each one, and is dropped.

## Speed

Nothing is tuned yet, and docs/performance.md has only a debug build's figures. Of a job's 5.5 s for 600,000 rows, the checks
and preparation took 0.7 s, the tables 2.7 s (stock: 2.4 s), and the catalogs 2.1 s. So at that size the gap is mostly a fixed cost.

## Next steps

- Measure a release build with gigabytes of masked rows, and profile a template branch's start.
- Pace the masking. Only the backpressure of test branches limits its WAL, and production kept as little as 58% on shared cores and disk.
- Rewrite only the catalogs that have ever had a row, in several sessions.
- Resume a masking after a controller's failover, by storing that its first call was sent.
- `hash` for arrays and for paths in `jsonb`, and inside expressions.
- Publish a hot set of the masked files. A template's branches start cold, because production's hot set names dropped files.
