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
