# Moving a connection between servers

## Problem

A swap or a restore must not drop connections, and must never give a client different session state without telling it.
The gateway has to know two things: when a connection is between transactions, and what state it has. The second must
also be known when the server is already dead.

## Knowing the state

|Option|Verdict|
|---|---|
|Parse the client's SQL, and replay `SET` and `PREPARE`|Misses `set_config` in functions, which row-level security schemes rely on, and needs its own model of rollbacks.|
|Query the old backend at the move|Works on stock PostgreSQL, but not after a crash, puts the query in the pause, and `pg_settings` omits custom settings such as `app.tenant`.|
|The shim serializes everything at each transaction's end|No query, but prepared statements, `LISTEN` and temporary objects sit in private tables or need catalog access, so it is the most `unsafe` code.|
|Query, and let the shim report a version|Chosen at first, and later replaced by the previous row ([session-reports.md](session-reports.md)). The gateway reads the state once it has been stable for 200 ms, and it stays known until the version changes.|

The first plan for the version was to hook `SET` and `set_config`. That misses C functions such as pg_trgm's
`set_limit`. The shim now walks PostgreSQL's list of non-default settings at each transaction's end, and hashes the
session's values only if one was touched. `SET LOCAL` therefore changes no version. The walk's cost was not measured
by itself.

Three traps came from reading PostgreSQL's source before any test:

- `pg_prepared_statements` shows the whole query string of an SQL `PREPARE`. Running it again would repeat an `INSERT`
  that shared the string, so a small lexer cuts out the one statement.
- A simple query destroys the unnamed statement, which some drivers use across two round trips. The gateway's own queries
  use a named one.
- After a restore, `SELECT *` can have other column types. The old backend would raise "cached plan must not change result
  type"; a new one would send `float4` bytes to a client that cached `int4`. The gateway compares the types, and drops the
  statement if they differ. A `Describe` cannot be used for that, because it shows a domain's base type and the view does
  not.

A statement that cannot be prepared ends the connection only when it is used. Ending it at the move would drop every
pooled connection that still caches a statement for a table that a migration removed.

## Pipelining clients

A client that is never idle is stopped at its next `Sync`, and gets one batch at a time until its transaction ends.
Requests that were already forwarded behind a long transaction then meet the route fence.

|Option|Verdict|
|---|---|
|Forward one batch at a time, always|Costs every pipelining client a round trip for each batch.|
|Delay the fence until all connections have drained|One long transaction delays a restore.|
|Keep the bytes, and resend what the server refused unexecuted|Chosen. The bytes are still in the receive buffer, so nothing is copied.|

## The differential test

One random stream of 400 protocol steps runs directly, and again through the gateway while the route changes about every
30 ms. The responses must be equal byte for byte. Designing it exposed three defects that 23 example tests had passed:

- The unnamed statement was tracked by requests, so one that the backend skipped after an error was lost.
- A `COPY` that fails before its first read answers a `Sync` that every other `COPY` ignores.
- Responses that were pending at `Terminate` were dropped.

Running it found one more at seed 331: a query string that prepares one name twice. It also found that PostgreSQL 18.6
itself answers "StartTransactionCommand: unexpected state STARTED" after some sequences with a `Query` right behind an
unsynced `Execute`. The direct connection is no oracle there, so the generator avoids that sequence. After the fixes
1,000 seeds passed.

## The first transaction after a swap

Every connection starts on a new backend in the same millisecond. Backend CPU for a one-line variant of the order
transaction, median of 15 backends, on a machine with a load average near 90:

|Prepared in advance|That work|First transaction|Second|Tenth|
|---|---|---|---|---|
|Only the login|0|3,000 µs|553 µs|330 µs|
|`Parse` of each statement|1,306 µs|1,638 µs|501 µs|351 µs|
|Also `EXPLAIN (GENERIC_PLAN)`|2,336 µs|959 µs|453 µs|312 µs|

The last was used until backend-warming.md replaced it.
Binding null parameters would plan too, but those plans are folded to nothing and would count as very
cheap custom plans, which could keep PostgreSQL from ever choosing the generic plan.

## Which connections to hold first

Holding every connection whose last transaction exceeded the pause budget is dangerous: after one stall of the server
that is all of them, and they would wait behind a 3 s transaction. A connection counts as slow by the second longest of its
last four transactions, and is held only for transactions up to about 8 times as long as its own. This was reasoned, not
measured against the simpler rule. [swap-drain.md](swap-drain.md) describes what replaced it.

With 200 connections at 12,000 TPS on a quiet 32-core machine, 12 swaps had no error and no disconnect, and the drain of
all transactions took 2 to 10 ms.
