# Finding the mistake

**Problem.** On-call needs the XID, role, application, table names and row counts of a bad transaction, within about a
second, over 42 TB of WAL, while the server may be down. Recording may cost 2% of throughput, and may store no values.

## Recording

|Option|Verdict|
|---|---|
|Derive everything from the WAL|It has file numbers but no names, role or application|
|Event triggers and a table|They appear in dumps, miss `TRUNCATE`, `UPDATE` and roles, and need the server|
|Count rows in an executor hook|Runs for every statement, and must follow triggers, cascades and savepoints by itself|
|Read PostgreSQL's own row counts of the transaction before it commits (chosen)|They already follow all of those. An ordinary transaction walks a list of the tables that it wrote|

The summary is a no-op WAL record, because any role could forge a logical message. It precedes the commit record, so the
commit's flush covers it. Logged afterwards, it would need no pairing with the commit, but a crash in between would hide
the very transaction that someone is looking for.

Under the order workload at 3,000 TPS, the recording's own functions had 26 of about 14,100 profile samples of the
PostgreSQL processes (0.2%), and the recorder's own functions 3 of about 1,100 samples of the page servers. That
excludes their callees and the storing of one more value for each commit. The machine was too busy to resolve 2% in a
comparison of throughput, so none was made.

## Index

|Option|Verdict|
|---|---|
|In the WAL archive's index|Needs its own merge of archive, replicas and ancestors|
|A separate indexer|Reads all WAL once more|
|Versioned values in the first shard (chosen)|That shard already receives every commit. Fork points, caching, shard moves and rebuilds need no code|

Rings of keys bound the size without any cleanup. `benchmarks/history.sh`, with 50,000 notable transactions, a
development build, S3 latency, and a load average above 100; one run, for the whole command:

|Search|Page server erased|Warm|
|---|---|---|
|Newest 50|0.22 s|0.04 s|
|`--until`|0.26 s|0.06 s|
|`--table` that only the oldest matches|0.36 s|0.12 s|

A search by table is a scan, so it stops after 100,000 transactions and says where to continue.

**A wrong first version** stored the commit counters only a few times a second, to save a value for each commit. That made
ingest depend on where it had restarted, and could not give an exact count of the commits that stay behind after a route
change. Now every commit stores about 40 bytes, and that count is the difference of two reads.

## Runs of batches

**Problem.** 200 transactions of 500 rows overwrote a table, and `history` listed nothing, because each was below the limit
of 1,000 rows. The options were compared by reasoning; only the last was built, and its cost was not measured.

|Option|Verdict|
|---|---|
|Lower the limit|200 entries, of which the default page shows the newest 50, and on-call needs the oldest|
|Add up in each backend|Misses a shell loop that connects for each batch, and a swap restarts the sum with a wrong first XID|
|Store every batch, and group them in the search|A steady batch job would displace real DDL from the ring, and make each search a long scan|
|Add up in the first shard's ingest (chosen)|One value for each run, rewritten by each batch. It survives restarts, and a branch inherits the sum at its fork point|

Ordinary traffic also rewrites a whole table in time, so a total cannot tell it from a mistake. The size of each transaction
does, imperfectly: a batch changes 20 rows or more of one table. A loop over single rows stays invisible, and a regular batch
job is listed once for each run. Where the grouping is in doubt it merges, because a first XID that is too early restores
correct data, and one that is too late does not.

The first version grouped only transactions below the limit, so 200 batches of 1,000 rows were still 200 entries. Grouping
those too could hide one large mistake inside a regular job's run, so a much larger transaction starts a new run.

## Fencing the old branch

A route change stopped new transactions but let open ones commit at any later time, so a write could be acknowledged on
the old branch after the operator had seen the final count. Refusing those commits at once would turn every move of a busy
endpoint into errors. Instead the move waits for the open transactions, for at most 5 s, and then the shim refuses the
remaining ones' commits. One race remains: a transaction that passes that check just as the time ends can be missing from
the count.
