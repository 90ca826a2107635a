# 2207: `degraded_epochs` was 0 although the backup lacked the archived WAL

**Found by** a model-run test of the fix of [604](bug-604-branch-without-backup.md). While backups failed, the log servers got
empty disks one at a time, each after the metric was 0. After the loss of etcd, a branch had 1,000 of 2,000 rows and no error.

**Cause.** As in [2205](bug-2205-drain-without-backup.md): the metric took etcd's archive record as a replacement of the lost copy.

**Fix.** The metric is at least 1 until a backup has followed the server's start, and each archiving of a degraded epoch. The
start counts because an empty disk cannot tell which archived epochs it has lost.

**Not covered.** A restore does not search the bucket for archived WAL after its backup's end. So erasing the disks without
waiting for the metric still loses those commits together with etcd.

**Cost.** One backup at each start of a log server. One that restarts while uploads fail raises `LogRedundancyReduced`.

**Test.** `replacement_of_log_disks_survives_the_loss_of_etcd`.
