# 605: A recovery from the bucket could not finish

**Found by** a model-run test of the operator's tools, which followed "Only the bucket is left" in two situations.

**A closed epoch that was not archived.** `branch recover` repaired only an open epoch, so the server waited for WAL that no
longer existed. It now ends the log at the first gap, as [601](bug-601-commits-above-gap.md) describes. That also covers a
branch that stopped just before the loss. `metadata restore` still reports no damage, because it cannot know whether log
servers have that WAL. The branch's start reports it.

**`writes` had just moved to a branch that forks from lost WAL.** The parent's recovery needed the branch deleted, the
deletion needed the endpoint moved, and the move needed the parent's server. `endpoint set --force` now moves an endpoint from
such a branch to the ancestor that lost the WAL, without a server. Neither branch can start a writer then.

Letting `branch recover` delete the branch was rejected: a command that names one branch would destroy production on another.

**Cost.** That move carries over no logins or sequences, and says so.

**Tests.** `bucket_restore_succeeds_with_a_closed_epoch_that_is_not_archived`,
`stopped_branch_with_lost_wal_has_no_child_until_its_recovery`, `bucket_restore_succeeds_after_a_recent_restore_of_writes`.
