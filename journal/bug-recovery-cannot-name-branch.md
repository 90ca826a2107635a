# `branch recover --all` failed for logs that no name selects

**Found by** a model-run test of the recovery procedures, with two lost log disks.

|Symptom|Cause|Fix|Test|
|---|---|---|---|
|The copies of a running `branch diff` or masking blocked production's recovery, or failed the command|They counted as dependents, and their reserved names were refused|A recovery deletes such copies of a branch that needs it, as `metadata restore` does|`recovery_succeeds_after_loss_of_log_disks_during_branch_diff`, `recovery_succeeds_after_loss_of_log_disks_during_masking`|
|A log server's drain waited for a deleted database's log|The list had only live databases|It has all that are ready, and an ID selects the database too|`log_server_drains_after_recovery_beside_deleted_database`|
|The command exited with 1 after the documented deletion of a fork|The parent's recovery had purged that listed branch|An ID that no longer exists is skipped|`recovery_succeeds_after_deletion_of_fork_of_lost_commits`|

The list now gives an ID to every branch that no client can reach, not only to deleted ones.

**Cost.** A recovery ends a diff or masking whose copy does not need the lost commits, too.
