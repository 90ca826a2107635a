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
|Stay on the old server until the cursors close|Only as a fallback. A query between two fetches fails|
|Materialize and copy the rows|Not built. The cost has no bound|
|Keep both backends, and choose one for each batch|Built, and removed; 204a753 has it. See below|
|**Wait for the cursor, unless the transaction has a fixed snapshot**|Chosen. A transaction has one backend at a time|

With two backends, the gateway parsed each batch for a cursor's name, and kept the two sessions in step. Eight bugs followed, and each fix
synchronized one more piece of state:

|Bug|Symptom|What was tried|
|---|---|---|
|110|A replaced unnamed statement ran, a cancel request missed a `FETCH`, and long or non-ASCII names were not found|Closing statements before each batch, at one more round trip; waiting for such names. A function's `FETCH` stayed broken, because its statement needs both servers|
|1023|A running request left a cursor beside a savepoint or a volatile function, and got 40001|More parsing, and a message with which the backend announced such a function|
|2062, 2264|A cursor's `set_config` was lost; loading a library then closed cursors|Comparing the settings of both backends|
|2122|Both servers generated the same cursor name|Placeholder portals|
|4121, 4202, 4203|A `Close`, `CLOSE ALL` or savepoint in a cursor's batch missed one server|Repeating `Close`, which caused 4203 and left five cases open|

Waiting costs a swap the duration of a `READ COMMITTED` report with a cursor, as it always did on `writes`. Two details remain:

- The backend reports a cursor only with its answer, so the gateway predicts one for a running request: from a portal's name, a row limit,
  or the keywords of `DECLARE CURSOR`. An announcement by the backend would race with the switch. A cursor that a function opens is not
  predicted, and then the fallback applies.
- A drain assumed that no transaction of `reads` blocks it for over 10 ms, and so held them only in the pause. A connection now remembers
  which of its first statements led to a blocking transaction, and those are held by their real duration.

The cases in `reproductions/sessions/cursors.py` compare the requests of all these bugs with stock PostgreSQL.

## Requests in transit

A drain used to wait until a read was 1 s old, in case the old server had not received it. A refused request is now sent again,
also inside a transaction, so 10 ms suffice, and readers are held only in the pause. This gain was not measured by itself.

## Checks

The history checker found that a report blocked the swap of a branch that its endpoint had left. That is fixed for a fixed
snapshot and a single statement. Restarting any other would need a way past the route fence, which we did not add.

Two runs of the checker at 42a2d22 had no violation: 25 swaps with 31,600 commits, and 49 swaps with 55 faults around the
promotion, 29,059 commits and links of 4 ms. They had 5,625 reads inside open `READ COMMITTED` transactions. It uses no cursors.
