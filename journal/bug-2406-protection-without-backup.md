# 2406: The loss of etcd undid a confirmed protection

**Found by** a model-run test of the fix of [604](bug-604-branch-without-backup.md). While backups failed, `branch protect` exited with 0,
and the branch committed after its former expiry. After the loss of etcd it was deleted at once.

**Cause.** Only commands that let clients write waited for the backup. A longer retention, an undeleted branch, a deleted token, a
rotated password and access rules could be undone in the same way.

**Fix.** Those commands take effect at once, but succeed only when the backup has them. A move of `reads` also keeps a branch from
expiring, and must work while uploads fail. So a restore leaves every branch with a TTL at least 24 hours.

[4063](bug-4063-deletion-without-backup.md) extends this to deletions.

**Cost.** One backup for each such command. While uploads fail, they exit with 1 after about 60 s. Expired branches stay a day longer
after a restore.

**Tests.** `protected_branch_does_not_expire_after_the_loss_of_etcd`, `protections_and_revocations_succeed_only_with_a_backup` and
`branch_that_an_endpoint_kept_does_not_expire_after_the_loss_of_etcd`.
