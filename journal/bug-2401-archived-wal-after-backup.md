# 2401: A restored etcd ignored WAL that was archived after its backup

**Found by** a model-run test of the limit that [2207](bug-2207-disk-replacement-without-backup.md) named. Backups failed while a stopped
branch started, committed and was archived. From the bucket alone, it came back with 1,000 of 2,000 rows and no error.

**Cause.** Only log servers were searched for what the backup missed, and an empty disk looks like one that missed nothing.

**Fix.** The search ends with a listing of the branch's archive after the recovered end. Only committed WAL is uploaded, so an object
there proves a loss, and the branch waits for its disks or for `branch recover`. That command takes the longest archive that it can
read, also across a gap before epochs that still exist. Each object ends with the root of the whole index, so no format changes.

An unrecorded object can be a racing archiver's, whose earlier objects are deleted, or hold WAL that an earlier `branch recover`
discarded. So every block that the recorded archive lacks is read, and the archive must have the log's last commit at the log's end.

**Rejected.**

|Option|Reason|
|---|---|
|`metadata restore` extends the archive's record|It cannot tell where the backup's open epoch ended, so a replaced writer's tail could follow the archive|
|Start from the archive without an operator|The lost epoch can have had later commits, and its disks may still return|

**Limit.** If nothing of a missed epoch was archived and all its disks are gone, no evidence of it exists. That is the last 30 s
that a recovery from the bucket lacks.

**Cost.** One listing for each branch after a restore, so branches do not start then without the object store. A leftover object of
discarded WAL beyond the log's end makes a branch need `branch recover`, which then loses nothing.

**Tests.** `restore_finds_archived_wal_that_its_backup_lacks`, `branch_recover_keeps_archived_wal_that_the_backup_lacks`,
`forced_recovery_takes_missed_epochs_from_the_archive` and `forced_recovery_ignores_archive_objects_of_discarded_wal`.
