# Large transactions

All times are single runs of `benchmarks/large-counts.sh`, with development builds on a shared 32-core machine whose load
average was about 50. They show orders of growth, not speed.

## Ingest was quadratic

A loop that commits and aborts subtransactions alternately leaves one range of running XIDs for each committed one. The
set was a sorted vector, and the commit record removed its first element once for each range. That ran on a runtime
worker, so it also delayed probes and other databases.

- The set is now a B-tree from start to end. `postcard` encodes it exactly as it encoded the vector. Removing all of a
  commit's XIDs in one pass would have needed a new stored change, and old changes would have stayed slow to read.
- Work on over 128 kB of records or documents runs under `block_in_place`. The documents count, because a short record can
  scan one or write its snapshot. A thread for each branch and shard was rejected for its memory; see
  connection-threads.md.
- A record whose changes exceed an eighth of the snapshot writes a new snapshot. Otherwise each later start would decode
  all the ranges only to remove them again.

|Count, in one transaction|SQL, ms|Restore while prepared, ms|Restore after the commit, ms|Slowest read of another database, ms|
|---|---|---|---|---|
|Before: 100,000 subtransactions|787|374|1,003|200|
|Before: 1,000,000|5,223|394|Failed after 60,056|2,214|
|100,000 subtransactions|685|336|339|132|
|1,000,000|6,303|1,026|587|274|
|10,000 created functions|455|251|407|205|
|100,000|4,015|744|757|258|
|2,000 created and locked tables|791|329|315|227|
|20,000|7,727|1,263|866|295|
|2,000 dropped tables|1,213|361|377|231|
|20,000|9,540|1,267|592|269|
|20,000 multixacts|548|310|273|223|
|200,000|3,722|363|574|254|
|1,000 replication origins|841|235|262|104|
|10,000|53,479|390|356|172|

The three changes were not timed separately. The restore inside the largest transaction was slower than before, probably
because a B-tree takes longer to decode. PostgreSQL searches linearly for a free origin ID, which fits the last row's SQL
time. The members of one multixact were not timed: `max_connections` bounds them.

A start state's reply has at most 64 MB. Above 3.3 million ranges it omits them, so that a restore still succeeds. A
standby then cannot start until the transaction ends. That size was not run.

## `too many KnownAssignedXids`

A standby's fabricated list of running transactions named every subtransaction, but the standby has room for 65 XIDs
per process. Stock replay stays within that because assignment records move subtransactions to `pg_subtrans`.

|Option|Result|
|---|---|
|Raise `max_connections` on the standby|Rejected. It would stay after the promotion, and has no bound|
|Mark the list as overflowed|Rejected. The standby accepts no connection until those transactions end|
|Give all of them an arbitrary parent|Rejected. When that parent ended, their rows could get the hint bit for aborted|
|Store the real assignments, and fabricate assignment records|Chosen|

The assignments are a new document that reads as empty when absent, so no stored format changed.
