# Restarting a fleet behind a limited object store

The [run with 1,000 databases](control-plane.md#the-run) neither restarted by itself nor completed its verification. `fleet_restarts_behind_limited_object_store_with_every_commit`
repeats the restart on one machine: all nodes but etcd and MinIO crash under writes, the page servers lose their disks, and all start together. The store then serves 8 requests
at a time, for 50 ms each. Each database has 8 shards and 2,000 earlier rows.

Each row is one run of a development build, on four cores of a saturated machine. The time ends when every database has accepted a write and returned all its rows.

|Databases|Build|Commits before the crash|Lost|Seconds|Requests served|Abandoned|Most waiting in the store|
|---|---|---|---|---|---|---|---|
|120|Reads bounded|1,050|0|522|59,038|57,330|1,919|
|24|Reads bounded|1,887|0|43|4,918|4,214|597|
|24|Also small uploads, and later hedges|2,058|0|36|5,000|1,539|643|

No operator acted. With 120 databases, the processes had about 4.5 GB halfway through, and the last server ran after 5 minutes. Some of the first minute went to verifying the bucket at the
proxy's address. Starts that waited for the store were replaced several times, which cost time but no commit.

Nearly half of the reads were sent twice, because every response was slower than the hedge delay. That delay now follows the recent latency, which removed two thirds of
the abandoned requests. I took the waiting requests for manifests, and gave uploads under 64 kB a limit too. That did not lower their peak, whose cause is unknown. The count includes
abandoned requests, and deletions, listings and probes pass no limit of the client. The last build was not run with 120 databases.

## Twice the size fails on four cores

Two later runs had all those mechanisms, and the same method. They ran in a network namespace, which has enough ports.

|Databases|Shards|Commits before the crash|Result|Seconds|Requests served|Abandoned|Most waiting in the store|
|---|---|---|---|---|---|---|---|
|60|480|1,604|None lost|99|14,638|2,711|479|
|240|1,920|167|**Not verified**|Over 900|62,387|33,607|1,775|

The 240 databases took 13 GB of memory and 3 GB of disk. For 6 minutes, starts failed because page servers did not answer or had not ingested in time, and each
server was moved about once a minute (1,742 moves for failed starts). The moves had almost ended after 8 minutes. The machine's load average then rose from about 200 to over 1,100,
agents' etcd requests timed out, and the checks that the output shows got no response within their 30 s. So no commit is known to be lost or kept.

The cause is not established. The store served only 66 of its 160 requests a second on average, which points to the four cores. The check itself adds load: it opens a
new connection to each database every 30 s, and closes none that is still waiting. Even before the crash, the writers made only 167 commits in 20 s. The next step is that run with more cores, or
with a check that closes its connections.
