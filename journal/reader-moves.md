# Transactions that have only read, at a swap

## Problem

Only a write transaction should block a swap. A `READ COMMITTED` report blocked it as soon as it had used a table, and that is
the default of psycopg and of JDBC without autocommit. It cannot stay on the old server, because its next statement would be
stale. An earlier version restarted it on the new one, and lost its share locks: a `TRUNCATE` committed between two of its reads
([swap-drain.md](swap-drain.md)).

## Locks

|Option|Verdict|
|---|---|
|One session of the agent holds all locks|Not built. A waiting `TRUNCATE` would queue ahead of the report's own request, a deadlock that PostgreSQL cannot see|
|The spare backend locks during recovery|Not built. Each change of the locks needs a round trip before the switch, and a late release blocks replay|
|Lock again later, and compare `pg_class`|Not built. It detects instead of preventing, and misses a renamed column|
|Delay all DDL until every report has moved|Not built. One statement can run for hours|
|**Delay DDL until each connection's own new backend has its locks**|Chosen. Only DDL conflicts with a share lock, and it all passes one hook|

The shim reports the locks with each response. For a running statement, the old agent reads `pg_locks` after the pause, and the
spare backend holds them for its session. So the pause has no new step.

A statement can open another table after that. The new server keeps a bitmap of the relations that a commit had locked
exclusively, and a late lock on one of them ends the connection instead of showing an emptied table.

The test's clients attempt `TRUNCATE` throughout the swap. It caught that the count of awaited connections was not summed over
the gateways, so DDL had never waited. The test with an idle report had passed by luck.

## Cursors

Reports stream their results: JDBC's fetch size, psycopg's named cursors, and asyncpg's `fetchval`, which leaves a portal open.

|Option|Verdict|
|---|---|
|Stay on the old server until the cursors close|Not built. A query between two fetches would fail|
|Materialize and copy the rows|Not built. The cost has no bound|
|**Keep both backends, and choose one for each batch**|Chosen. A cursor's snapshot precedes the switch, so the old server is correct for it|

The gateway parses only the cursor's name. A wrong choice is an error and never a stale row, because the old server refuses
every snapshot that is not a cursor's. A volatile function inside a cursor takes new snapshots, so it still blocks.

## Requests in transit

A drain used to wait until a read was 1 s old, in case the old server had not received it. A refused request is now sent again,
also inside a transaction, so 10 ms suffice, and readers are held only in the pause. This gain was not measured by itself.

## Checks

The history checker found that a report blocked the swap of a branch that its endpoint had left. That is fixed for a fixed
snapshot and a single statement. Restarting any other would need a way past the route fence, which we did not add.

Two runs of the checker at 42a2d22 had no violation: 25 swaps with 31,600 commits, and 49 swaps with 55 faults around the
promotion, 29,059 commits and links of 4 ms. They had 5,625 reads inside open `READ COMMITTED` transactions. It uses no cursors.
