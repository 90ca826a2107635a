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
The agent now waits for such locks in `pg_locks` before it logs in. A database that a prepared transaction has locked keeps its last
list, which is empty if this server has never read it. Refusing that swap would keep a server without XIDs from being replaced.
