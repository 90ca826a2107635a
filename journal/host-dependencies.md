# Libraries and collation versions of hosts

## Problem

`swap --postgres` accepted a build without pgvector, after which its tables failed with 58P01. After a swap from ICU 75 to 78, a
primary key accepted 1,432 duplicates of 3,000 keys. A move between hosts can do the same.

## Options

None of the rejected options was built.

|Option|Judgment|
|---|---|
|Require equal libraries and versions on both hosts|It refuses most patches of databases that use only the built-in collation|
|Query the catalogs on the replacement|Its logins conflict with replay, and it cannot answer for a stopped branch or before placement|
|Check at every start|A login to each database on the path of a restore|
|List requirements on the primary, probe hosts separately, and compare in a pure function|Chosen. Swaps, drains, imports, placement and the alert share it|

A host is accepted if it has exactly the old server's collation versions, so an old mismatch blocks no patch. At first the catalog's
version was accepted too, to permit the return after a failover to a wrong host. But an index that was created or rebuilt meanwhile has
the old server's order without any `REFRESH VERSION`, and accepted duplicates after that return. `--force` is routine for long transactions, so
a collation change has its own flag.

- A swap's probe starts an empty server and caches nothing, since a package upgrade changes libc without touching `postgres`.
- A transaction that the swap waits for can create an extension. The shim counts the commits of DDL that can add a requirement, and the
  pause lists the catalogs again only if that count has changed. Counting all DDL would put that listing into every pause of a
  workload with temporary tables.
- The first listing missed the output plugins of slots and the server's own `session_preload_libraries`, which are in no catalog, and
  the count missed `COMMIT PREPARED`.
- A collation counts as used without an index, so that a plain `CREATE INDEX` adds no requirement.

## Real builds

|Check|Result|
|---|---|
|18.1 with ICU 75 to 18.6 with ICU 78|Refused; inserting the 3,000 existing keys adds no row|
|`swap --all` to a build without pgvector|Refused; the table stays readable|
|Import from PostgreSQL 15.18|Exit code 3, with the version|

CI replaces `ucol_getVersion` in a copy of the pinned installation. No second libc version was tried.

## Logins that a lock blocks

Each attempt of a swap logged in to every database, and gave up after 3 s. The blocked backend stayed, so a prepared
`ALTER DATABASE ... RENAME` filled `max_connections` within a minute (`server_without_xids_is_restored_after_its_last_commit_and_swapped`).
The agent waits for a lock on the database itself in `pg_locks` before it logs in. Waiting also for locks on its catalogs made
`VACUUM FULL pg_largeobject` block a swap, and missed the first login. `LoginLimit` bounds all of the agent's logins instead.
A lock on a shared catalog blocks every login, so the shim reports its holder before a login reads any catalog.

## Catalogs that were not read

Four cases lost a library with exit code 0, because an outdated list stood in for the catalogs: a stopped branch had its parent's
record, a locked database its last list, `--force` the last list of every database, and a prepared transaction's DDL is invisible.

|Option|Judgment|
|---|---|
|Refuse the swap|A server without XIDs, or with a damaged catalog, could not be replaced even on an equal host|
|Write an exact record at each stop|It misses branches that never ran, crashes and prepared transactions|
|Start every stopped branch|10,000 starts for each ordinary patch|
|Presume that they use all that the old server provides|Chosen. It needs no second comparison, and an ordinary patch passes. Stopped branches start only if the new installation lacks something|

A presumption cannot enumerate the libraries that are named by an absolute path, so the recorded ones are added. One that no record has
is missed, and its functions fail with 58P01. Refusing every change of the host instead would block a drain beside any prepared transaction.

A restore to before a completed change of ICU found 1,568 of 3,000 keys. Reading the catalogs at every restore would put a login to each
database on its path. So `CollationChangeRecord` marks a database for good when a swap accepts a change, or when a server lists a
mismatch, a new version or the end of a collation's use. Only such a database's restores wait for the listing.

Two more paths from ICU 75 to 78 exited with 0, and a primary key then missed 286 of 3,813 rows:

- `branch create --at` and `endpoint set`. Every move of an endpoint now makes the restore's check. `--force` skips it, because a branch
  that `writes` has left is read-only, and cannot be reindexed first. An unreadable database also passed that check, and is now refused.
- `swap --all --postgres` between a `delete` and its `undelete`. Deleted branches are now checked by their records. Leaving them on the old
  installation would break restores from a deleted branch of `writes` once that directory is gone. A presumption would demand
  `--accept-collation-change` for any deleted branch, and that flag also covers the live ones.
