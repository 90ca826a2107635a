# 609: A cluster had no identity

**Found by** a model-run test of configuration mistakes. Log servers that ran for 6 s with another cluster's file erased
their journals: 100 of 150 rows remained. One log server with another bucket archived new branches there, and they never
started again. A controller with this cluster's bucket made `metadata restore` restore the other cluster.

**Cause.** Nodes delete what etcd does not refer to, and the only proof that etcd was the right one was that it held some
cluster's record. Nothing tied a disk, a bucket or a backup to it.

**Fix.** A random ID, which `serve` compares before a service starts.

|Where|Check while the node runs|
|---|---|
|etcd's cluster record|Every request is a transaction that requires the record's bytes|
|`cluster-id` at each endpoint, with the endpoint's index and the count|No request goes to an endpoint before its marker was read. It is read again every 5 s|
|`cluster-id` in each data directory|None. The directory is locked|
|The name of each backup|A restore and the deletion of old backups ignore other IDs|

So an absent record counts only in an etcd that is proven to be this cluster's and [current](bug-603-etcd-rollback.md), and a 404
or an empty listing only in a bucket that has shown the marker. That also covers a page server's first layers, unlogged
snapshots, and endpoints in another order.

**The upgrade** has no ID to compare, so it uses other random numbers. A bucket must hold objects of one of etcd's databases,
and its objects must be at the endpoints that their names select. etcd must know a journal's address, disk or one of its databases.

**Rejected.**

|Option|Reason|
|---|---|
|Read the marker once, and refuse to start without it|A log server could not restart during an outage of the object store, which commits do not need|
|Assign the ID in `deployment initialize`|With a wrong but empty bucket it would mark that bucket too, and upgrades would need a further step|
|Write the marker before etcd's record|Two first nodes would need a conditional upload, which not every S3 service has|

**A copy.** A cluster that is restored from a copy of the bucket keeps the ID, and looks like a restore of the original. But a
new deployment has its own `cluster_secret`, so a node refuses a restore together with a change of that secret.

A copy that also has the original's secret, and a node whose bucket is a copy that nobody has restored, are
[bug 2405](bug-2405-copy-of-bucket.md).

**Cost.** One read of the marker for each node and endpoint every 5 s. A node starts up to 3 s later while the object store
is down. The first start of a new or upgraded cluster needs the object store. Not measured otherwise.

**Tests.** `log_servers_in_other_cluster_keep_their_journals`, `log_server_with_other_bucket_loses_no_commit`,
`metadata_restore_ignores_backup_of_other_cluster`, `node_refuses_changed_list_of_object_stores`,
`log_server_refuses_cluster_that_was_restored_from_a_copy`, and the unit tests of `marker.rs` and `serve/identity`. An upgrade in place from cb91853 was run by hand, also with an empty bucket and with another cluster's journal.
