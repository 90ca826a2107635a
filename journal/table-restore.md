# Restoring a dropped table

## Problem

After a drop, the runbook ran one serial `pg_dump` and load through the operator's machine: 20 s for 249 MB. It lost dependent views, and
blocked writes to related tables while their foreign keys were validated.

## Finding the definitions

|Option|Result|
|---|---|
|Generate DDL from the catalogs|Not built. It would repeat `pg_dump` for an open set of object kinds|
|`pg_dump --table-and-children`|The earlier recipe. It omits views, functions, other tables' policies and foreign keys|
|Compare `pg_dump` before and after the mistake|Not built for `table restore`: a time names no drop, and the table can still exist. `revert` uses it to prove that the transaction ran no other DDL|
|Drop the table on a temporary branch, and compare `pg_dump` before and after|Chosen. It costs a second server and two dumps of the database's schema|

The table is first moved to its staging schema on that branch, so no SQL text is rewritten. Dependents are created under the staged name
and follow `SET SCHEMA` by OID. The archive's table of contents is parsed directly, because `pg_restore` prints no boundaries between entries
that a definition could not contain.

## Copying

One transaction cannot use several sessions, so the table is built in committed staging schemas. Each attempt has its own, and an advisory lock
that proves it alive. Ranges are not resumed after a failover; that needs a progress table in the staging schema.

- Committed staging rows would reach a `FOR ALL TABLES` publication, and stop its subscribers. Staging tables therefore have `relrewrite` set, as in a table rewrite.
- The marker of a finished request must commit with the table. A logical message would need a WAL scan from an LSN that a restarted
  controller does not know, and a marker schema could never be removed safely. It is the comment of the table's row type.
- A truncation is reverted by one `COPY` into the live table with constraint triggers enabled, so PostgreSQL checks every constraint. It is serial.
  It cannot leave out a row, so after a violation the rows become chains of `revert`, as if deleted. The type's comment records that choice
  first, because a later `COPY` would not see the rows' markers.

## What failed

- A canceled job left its schema: dropping a client does not end its running `COPY`, which blocked `DROP SCHEMA`. The cleanup now ends those sessions.
- Skipping every entry whose tag contained the staging schema's name also skipped functions that take the table's row type. The seeded comparison with `pg_dump` found it.
- Every table with a new file counted as truncated, so the reversal of `TRUNCATE a; CLUSTER b` duplicated the rows of `b`. Such a table must now be empty after the commit.
- A transaction that was prepared at the target kept its locks on the temporary branch, and the job repeated its 60 s wait. Jobs now roll those back there.
- The copy ran the owner's checks as a superuser. Those could undo `SET ROLE`, and PL/pgSQL cannot run `COPY FROM STDIN`, so the shim switches the role.
  `CREATE TABLE` also evaluates a generated column's constant calls, so the shim runs those as the function's owner.

## Measurements

A table of 181 MB with 1,000,000 rows and two indexes, with 4 jobs, alternately. The build was unoptimized, and the cluster shared a few saturated cores, so
this shows no scaling. A release build reaches [1.7–1.8 times](../docs/performance.md#reversals) their rate for 430 MB; 50 GB is unmeasured.

|Method|Seconds|
|---|---|
|`table restore`|8.4, 9.4, 10.2|
|`branch create`, `pg_dump -Fd -Z0 -j4`, `pg_restore -j4`|10.0, 8.7, 11.0|

## Not built

Deferring the unlink of the table's files would avoid the copy. Running the definitions as the table's owner would need that role's privileges on
every schema, type and tablespace, and one owner for all partitions; they run as a superuser, as in `pg_restore`.
