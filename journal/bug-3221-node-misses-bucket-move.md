# 3221: A node that started before the controller kept using the previous bucket

**Found by** a model-run test of the fix of bug 2405. The cluster moved to a copy of its bucket, but the page servers kept the previous
name and started first. They showed no fault, stored their layers in the previous bucket, and cleanup deleted the WAL.

**Cause.** The check of the location ran until it had passed once. It passed against the record that the controller then replaced.

**Fix.** A node reads the record every 5 s, and repeats the comparison of the backups when it names another location. It closes the bucket
only on a negative result, so a failed request or a controller with another path to the same bucket interrupts nothing. The repetition
writes no record, so two such controllers do not alternate.

**Not covered.** What the node stores in the previous bucket between its start and that result, about 7 s after the controller's start.
Until the controller starts, the node cannot know of the move. Those objects must be copied again.

**Cost.** One etcd read every 5 s on each node but the gateways.

**Test.** `page_servers_that_miss_move_of_bucket_lose_no_commit`.
