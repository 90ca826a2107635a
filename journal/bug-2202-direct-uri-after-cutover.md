# 2202: `direct_uri` was writable although the backup lacked the database

**Found by** a model-run test of the fix of [604](bug-604-branch-without-backup.md). Backups failed from just before
`database cutover`, which exited with 0. A commit through `direct_uri` was lost with etcd.

**Cause.** The API took a backup of the branch's record for one of its name. A root branch's record is older than its name.
The cutover also did not wait for the backup.

**Fix.** `direct_uri` also needs a backup of the database's name, which covers `database create` and `database undelete`. The
cutover waits for it as `database create` does.

**Cost.** One more read of etcd for a listing of running branches. While uploads fail, a cutover takes effect but exits with 1.

**Test.** `direct_commit_after_cutover_survives_the_loss_of_etcd`. It now tries the commit also after a failed cutover.
