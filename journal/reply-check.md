# Outdated catalogs on a replaced server

## Problem

A statement that still runs on a replaced server reads that server's catalogs. On one server it would see later DDL, because look-ups ignore
its snapshot. PostgreSQL has no hook for them. Bug 2263 wrapped the look-up functions, and bugs 3201, 3206, 3208, 3301 to 3305, 4003 and 4163
each added a path or repaired a wrapper. With 175 functions wrapped, a function's `SET role` clause still set a revoked role, and a direct connection
still got a false 42P01 if the error was not logged.

## Options

|Option|Verdict|
|---|---|
|Wrap the two remaining paths|Not built. The set is open: `CURRENT_SCHEMA` and JIT-compiled casts were known to be missing too|
|Check at the statement's end|Not built. The client already has the rows|
|Check in `send`|Not built. Messages are buffered and encrypted by then, so the only possible refusal ends the connection|
|Send the new server's invalidations to the old backends, and refuse only those that have a matching cache entry|Not built. It would spare reports after unrelated DDL, but needs a stream of messages and misses uncached scans|
|**Check before each protocol message is buffered**|Chosen. It also covers exception handlers, parallel workers and JIT, whose special cases are deleted|

A simple query commits before its last `CommandComplete`. A refusal there would leave a `SET ROLE` in effect, so the check also precedes
that commit.

## What ends the lease

Every running `READ COMMITTED` report now needs the catalog lease, so its earlier rules would have failed ordinary reports:

|Event on the new server|Before|Now|
|---|---|---|
|Autovacuum|Exempt by process type|Exempt, like any commit that invalidates only `pg_class` and statistics without a defining command|
|`ANALYZE`, `VACUUM`, `TRUNCATE`|Ended it|The same exemption|
|A temporary table|Ended it|Exempt if all commands are about relations, and all invalidated relations are temporary|
|`COMMIT PREPARED`|Ended it|Ends it only if a prepared transaction had DDL, or was prepared where this server could not observe it|
|Another swap|Ended it|The handover carries the catalog version and the remaining lease, and the old agent asks the primary that etcd names|
|A restart|Ended it|Ends it, because the new version is random|

The messages alone cannot identify a temporary table: one for `pg_type` has only a hash. Hence the list of commands, outside which a commit
ends the lease. The three parts of the catalogs are gone, because the boundary does not know what a statement has read.

An independent test then found one missed change and four needless refusals:

|Commit|Cause|Decision|
|---|---|---|
|`REVOKE ON LARGE OBJECT` left a stale `has_largeobject_privilege`|Its catalog has no cache, so the commit had no message|A command outside the lists ends the lease whenever its transaction has an XID|
|`has_largeobject_privilege` and `pg_describe_object` missed a later `lo_create` or `lo_unlink`|Those are functions, and too frequent to end the lease|A replaced server refuses the eight functions that look up a large object without the statement's snapshot|
|`CREATE TEMPORARY TABLE (LIKE ... INCLUDING ALL)`|It generates `COMMENT` and `CREATE STATISTICS`, and the first keeps its lock on `pg_description` like a direct update|As subcommands, these are about relations. That lock is ignored|
|A temporary table, and `ANALYZE` of a permanent one|The messages equal those of `ALTER TABLE` beside a temporary table, and PostgreSQL exports them only for a whole transaction|Still ends the lease|
|`REFRESH MATERIALIZED VIEW CONCURRENTLY`|The same mixture. It creates its temporary tables through SPI, like DDL in a function that the view calls|Still ends the lease|
|`TRUNCATE` that clears `indcheckxmin`|Its message equals that of an index that becomes valid|Still ends the lease, once for each such index|

## Reads without a query

A simple expression of a volatile PL/pgSQL function takes a snapshot and passes no hook (bug 105). A list of name prefixes decided which
built-in functions could use it. The reply check now covers the catalogs, but not large objects or the status of transactions, which change with
any commit. So every volatile built-in function is refused there, apart from 14 that are known to read nothing, and so is `pg_current_snapshot`.

## Cost

- Any other DDL fails the reports that still run on the old server, with 40001.
- Without a log quorum, a running `READ COMMITTED` statement waits at its next row, and no longer only at its next query.
- One clock read for each row and completion. It was not timed.

## Tests

`reproductions/swap/catalog_lease.py`, and the earlier bugs' cases in `reproductions/swap/replaced_server.py`.
