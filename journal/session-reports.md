# Session state without a query

## Problem

The gateway read a session's state with SQL, and restored it with `set_config` and `Parse`. Three kinds of fault followed:

- SQL cannot see everything: `lastval`'s sequence, the role's defaults at the login, or a library's memory.
- SQL cannot reproduce everything: a setting made by a `SECURITY DEFINER` function, or a statement whose table or search
  path has changed since.
- The query ran on the client's backend. It read catalogs, so a stopped page server blocked a client whose own pages were
  cached. With 380 clients that set `application_name` in every transaction, 380 such queries ran inside a swap's pause.

## Options

|Option|Verdict|
|---|---|
|Fix each case in SQL|Leaves the blocking, and cannot restore privileged settings or `lastval`.|
|One `SHOW` that the shim answers from memory|No catalogs, but `currval` changes in every write transaction. So the query costs each swap a round trip, and after a crash the state is unknown.|
|The shim sends changes before `ReadyForQuery`|Chosen. It needs the most `unsafe` code, and the gateway's tests now need the shim.|

## What made it possible

|Need|Mechanism|
|---|---|
|A hook after settings are kept or undone, and for `Parse` and `Close`|`PqCommMethods` is an exported pointer, so the shim sees each outgoing message.|
|Private hash tables of statements, sequences, portals, locks and settings|Each has a memory context whose identifier directly follows the table's structure. The offset is measured on a table of the shim's own.|
|`lastval`'s sequence|Its variable is the one word of the executable's static data that points to an entry. Calling `lastval` cannot follow an abort, and equal values would be ambiguous.|
|Setting it|`nextval` on an entry with a reserved value touches no page, so it works on a standby.|
|Statements that fail exactly as before|They are restored as invalidated plans with the old result type. PostgreSQL's own revalidation then raises 0A000 or 42P01.|
|Privileged settings|A key derived for each branch authenticates the gateway. It travels as `CopyData`, which no log shows.|

A backend whose restoration fails exits. The held request can therefore follow the restoration in the same flight.

A library's memory stays invisible. Ending every connection that has *loaded* a library would end all of them for one in
`shared_preload_libraries`, so the shim follows function look-ups instead, and has a list of stateless libraries. The test
installation has no PL/Python; the test uses a renamed copy of PL/pgSQL.

## Failures

- Twelve seeds of the differential test passed at once. Fifty found that removing a default of the new login also removed
  a placeholder that the session had created with `RESET`.
- Swaps inside transactions, added to that test later, found a flag that survived a move and let a swap roll back a
  transaction without `--force`.
- The first standalone mode for tests crashed in the shim's `recv`. Preloading the C library before the shim disables all
  its replacements, including future ones.
- An idle connection now always survives a crash, so it can notice a repeated sequence value. A transaction without an XID
  can take a value whose WAL record another open transaction has not flushed. Its commit now flushes the sequence's page LSN.

The cost of a report for each transaction was not measured.

## Many locks

Each report of a transaction that has only read listed its locks (bug 2127). With 10,000 of them, `SELECT 1` took 0.7-4.1 ms instead of
0.06-0.13 ms, and `pg_dump` of 5,000 empty tables took 8.6 s through a gateway and 1.5 s directly.

The backend now keeps the result of its last scan. An equal number of locks does not prove it current, because one request can release
a lock and take another. So it is also discarded at a `RELEASE` or `ROLLBACK TO` that affects a lock, and an advisory lock is looked up by
its key. `random_transactions_keep_locks_of_stock_across_swap` compares the moved locks with those of stock PostgreSQL.

The first version also tracked the entries that failed requests leave, and tested whether one had become held. It missed that such an
entry can disappear: after a lock timeout, `SELECT pg_relation_size('busy'), pg_advisory_lock(1)` removed one entry and added another,
and a swap then dropped the new lock silently. A scan that finds an unheld entry is now never reused, so such a transaction pays
for a scan in each report. The cases are `advisory_lock_survives_after_lock_timeout` and `table_lock_moves_after_lock_timeout`.

In one run each of `statement_latency_is_independent_of_lock_count`, 10,000 locks made `SELECT 1` 42 times slower on 204a753, and
1.0 to 1.2 times with the summary.

A statement that does change the set of locks still scans and reports all of them. PostgreSQL has no hook that names a new lock.
