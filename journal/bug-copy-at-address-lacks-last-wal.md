# A copy at the bucket's own address was accepted without the last WAL

**Found by** the review of [the fix for a copy under another name](bug-bucket-copy-lacks-last-wal.md).

**Symptom.** A copy from before a clean stop replaced the bucket. All nodes verified it, although it lacked the WAL that the stop had archived.

**Cause.** No token follows the last uploads before a stop or a crash, and the check of recorded objects ran only for a new location.

**Fix.** A starting node that no verified node answers requires each manifest and last archive object that etcd recorded after the token.

|Rejected|Reason|
|---|---|
|Replace the token at a clean stop|It misses a crash|
|Require all recorded objects|Any lost object would stop all uploads after a restart|
|Check at every replacement of the token|It lists three tables every 5 s|

A model-run test of this fix found that it refused a bucket with only the second copy of a manifest. Either copy now counts.

**Cost.** Three listings in etcd for each storage node and controller when a stopped cluster starts. If one of the last uploads is lost,
nothing is uploaded until the operator stores that object, or an empty one. The log names it.

**Tests.** `copy_at_the_buckets_address_without_the_last_wal_is_refused` and `stopped_cluster_starts_with_second_copy_of_its_last_manifest`.
