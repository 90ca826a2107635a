# 604: The loss of etcd lost the commits of a new branch

**Found by** a model-run test of a limit that the manual named. Uploads of the metadata backup failed during
`restore --route writes`, a client committed on the new branch, and then etcd and all nodes were lost together. After
`metadata restore`, `writes` pointed to the old branch, with 1,000 of 2,000 acknowledged rows and no error.

**Cause.** A restore rebuilds missed epochs from the log servers, but only for a branch that the backup has. Nothing ordered a
branch's first commit, or the first commit after a move of `writes`, after the backup.

**Fix.**

|Path of a commit|Waits for|
|---|---|
|A login that names a branch, or `writes`|A backup of the branch's and the database's name records. Uploaders confirm those unrequested, so the gateway only reads a cache|
|`writes` after a move|A backup of the move's outcome, while gateways still hold its requests. A revert waits too, because a restored controller would repeat the move, and could succeed|
|`direct_uri`, which passes no gateway|The API waits up to 5 s, and then returns a URI with `default_transaction_read_only`|

A move first checks that backups work, so an outage that has begun makes it fail with production untouched. `reads` waits for
nothing. The logins that the controller copies to a restored branch are no client's commits.

**Rejected.**

|Option|Reason|
|---|---|
|Only the commands wait|A command that fails or is interrupted leaves a branch that clients can reach by name|
|Log servers keep their copy of etcd on disk|`metadata restore` runs while they are stopped, and would have to collect their copies|
|Revert a move whose backup fails|The upload may have succeeded, so the revert needs a backup too|

**Not covered.** A direct connection that overrides the setting, or whose URI was not taken from the API.

**Cost.** A move of `writes` holds requests for one more backup: up to 200 ms between uploads, an upload, and a poll of 50 ms.
These are the constants; the pause was not measured. While uploads fail, `writes` cannot move and logins to new branches wait,
then fail after 30 s. If they begin to fail within a move, `writes` is held until they work.

**Tests.** `new_branch_survives_the_loss_of_etcd_during_a_backup_outage` required the restore to succeed during the outage,
and accepted an error instead of the rows. It now accepts a failed restore, and requires the rows. The module `backup_outages`
covers a login by name, `direct_uri`, a reverted move, and the end of an outage.
