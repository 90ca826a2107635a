# 3221: A node that started before the controller kept using the previous bucket

**Found by** a model-run test of the fix of bug 2405. The cluster moved to a copy of its bucket, but the page servers kept the previous
name and started first. They showed no fault, stored their layers in the previous bucket, and cleanup deleted the WAL.

**Cause.** The check of the location ran until it had passed once. It passed against the record that the controller then replaced.

**Fix.** A node reads the record every 5 s, and repeats the comparison of the backups when it names another location. It closes the bucket
only on a negative result, so a failed request or a controller with another path to the same bucket interrupts nothing. The repetition
writes no record, so two such controllers do not alternate.

That left what the node stored between its start and that result, about 7 s after the controller's start. Until the controller starts,
the node cannot know of the move. So each log server and page server records its first upload in etcd, on the condition that the
location is the one that it has checked. A controller changes the location only if its bucket has that object or a later backup, on
the condition that this record is unchanged. Either the upload fails, or the controller asks for a new copy.

|Rejected|Reason|
|---|---|
|Refuse a move after any start with the previous name|A node that has stored nothing would force a new copy|
|Fail the upload if etcd does not answer the check|Page servers could not flush during an outage of etcd. The next upload repeats the check|

That first upload is now the object of the [check through a controller](bug-2405-copy-of-bucket.md), before which a node stores no data. The spool
removed the reason for the second rejection.

**Not covered.** A copy that is made while nodes run.

**Cost.** One etcd read every 5 s on each node but the gateways, and one write at a process's first upload. After a refusal, the cluster
has no object store until the objects are copied again.

**Tests.** `page_servers_that_miss_move_of_bucket_lose_no_commit` and `move_of_bucket_omits_no_upload_from_before_the_controllers_start`.
