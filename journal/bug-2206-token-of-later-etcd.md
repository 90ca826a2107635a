# 2206: Running nodes did not report an old etcd that predated their logins

**Found by** a model-run test of the fix of [603](bug-603-etcd-rollback.md). Every request to the old etcd timed out, so no node
reported the rollback or marked that etcd.

**Cause.** etcd's simple token ends with a Raft index, and etcd waits for that index before it rejects the token. A node kept
its token after a timeout, so nothing was written, and the index never grew.

**Fix.** A token belongs to one connection. The same test noted that the mark of a rollback did not repeat the comparison of
revisions, so one wrong read could have marked a current etcd. The mark's transaction now requires it.

**Cost.** One authentication for each connection. The first fix discarded the token after each timeout, which
[multiplied the logins](metadata-evolution.md#the-etcd-client) on a slow etcd.

**Test.** `running_nodes_report_etcd_that_predates_their_logins`. The condition of the mark has no test, because it needs an etcd
that answers a linearizable read wrongly.
