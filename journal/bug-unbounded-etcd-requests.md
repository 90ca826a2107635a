# Attaching shards kept etcd overloaded

**Found by** a model-run stress test.

**Symptom.** After a restart or a split of one idle database with 128 shards and 100 to 200 deleted branches, nodes could not reach etcd for minutes.

**Cause.** Each shard read the manifest record of each stopped branch, once more for each earlier split, all at once. Requests that timed out were repeated
after 200 ms, also through the controllers. The nodes then reported faults, and the shards' next owners began again.

**Fix.** One listing serves all of a database's new shards on a node. Each node runs 64 reads and 64 transactions at a time, and a timeout begins at the admission.
Ingest retries after a growing, random delay. The orphan scan after an attachment visits one branch at a time, with a pause of 50 ms.

**Cost.** That scan is slower. Ingest can resume up to 2 s after a long fault. During an outage of etcd, a request behind 64 others can fail 5 s later.

**Tests.** The subject `healing/etcd_load`, whose two long cases are optional, and `burst_waits_while_requests_succeed_and_fails_during_an_outage`.
