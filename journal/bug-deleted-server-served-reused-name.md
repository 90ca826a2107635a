# A deleted branch's server acknowledged commits for its name's successor

**Found by** a model-run test of partitions.

**Symptom.** A gateway and a compute host were cut off from etcd. After `branch delete` and `branch create`, commits through that gateway went to the deleted branch.

**Cause.** A deletion skipped an unreachable host, and nothing sealed the log.

**Fix.** `release.rs` waits until a deleted branch's epoch is closed, and fences a server that is not stopping cleanly. Every reuse of a branch's or a
database's name requires that, as does an undelete under another name, so it covers expiry too. A reset moves the name first, so the start of its new server requires it. A deletion attempts it, but succeeds without it, because a branch whose log is lost
must stay deletable. For the same reason, a failed fence is accepted if the writer has ended.

**Cost.** A name cannot be reused while both its earlier server and that server's log are unreachable. A deletion on a lost host takes the time of a fence.

**Tests.** `deleted_branch_acknowledges_no_commit_for_its_successor`.
