# Restarted page servers overloaded the object store

**Found by** a model-run stress test, after the fleet's failed run had suggested it.

**Symptom.** Behind a store that serves 8 requests at a time, 1,024 idle shards kept a database of one shard without an answer for over 40 s. A store that answered
503 refused 192,087 requests and served 6,080.

**Cause.** Reads had no limit and no order. Those in the store's queue were hedged, timed out and were sent again.

**Fix.** Each node has an adaptive limit for each endpoint, and orders the waiting reads: the database with the fewest running reads first, and background work
at a quarter of one database's share. A refused read keeps its permit for 100 ms. A starting node's requests share one read of the cluster's marker.
The small database then answered after 9 s, with at most 301 requests in the store's queue, abandoned ones included. With 503 it answered after 5 s, and 702 requests were refused for 707 served.

|Option|Why not|
|---|---|
|A fixed limit|Cold scans need hundreds of reads on S3, and a small store queues that many for seconds|
|Only a priority for clients' reads|A client waits for manifests and ingest, which background tasks have begun to load|
|A fixed latency threshold|A distant store would always have the least limit|

Small uploads have a limit of the same kind; see the [restart of a fleet](fleet-restart.md).

**Cost.** The limit starts at 32 and doubles with each round trip. A store that suddenly becomes slow gets 8 reads at a time for up to a minute.

**Tests.** The subject `healing/object_store_load`, and the tests of `request_window`.
