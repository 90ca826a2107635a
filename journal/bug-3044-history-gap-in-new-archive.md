# 3044: A base backup in a new archive silently ended at the next swap

**Found by** a model-run test of archiving. `writes` had returned to an earlier branch, or `metadata restore` had run. The operator pointed
`archive_command` at an empty destination, took a base backup, and swapped. Stock recovery succeeded with 1,000 of 2,000 rows.

**Cause.** The server stayed on timeline 2, behind an alias such as 4. The swap archived only `5.history`. Recovery probed `3.history`,
which only the old destination had, and stayed on timeline 2.

**Fix.** The archiver sends a checksum of its own settings with each request. When it changes, the schedule passes every history file
after the server's timeline to the command again, before later segments. The destination may be the old one, so the files go one at a
time, and a refusal defers the file. After three backoffs, which take nine other archived files, the destination is taken to have them all.

|Rejected|Reason|
|---|---|
|Resend at each base backup or swap|A command that refuses existing files would fail after each backup, and one that overwrites would replace other branches' histories|
|Swap whenever a server is behind an alias|A move of `writes` or a restore of etcd would replace a server that nobody asked to replace|
|Read the settings from the configuration files|The archiver may not have loaded them, so the files could go to the old destination|

**Not covered.** A destination that changes without those settings, as inside a script, or from which history files are deleted. No
request to the command can tell that without offering it files that it may have. A swap before the base backup avoids the gap.
Recovery needs every number up to the new timeline, including that of the abandoned branch, whose history only the archive has. These
fixes were judged by reading, and none was built:

|Option|Result|
|---|---|
|Resend once, at the first swap behind an alias|After every return of `writes`, a name gets other contents. With a command that overwrites, recovery to the abandoned timeline silently follows another branch|
|Put the aliases in the base backup's `pg_wal`, where recovery also looks|A streaming replica would choose an alias as its target, which a promotion's own history does not name|
|Store each archived history file, and resend those bytes once|It should close the case. It needs a new kind of stored record, with backup and deletion, and cannot cover files of earlier releases|

**Cost.** A changed command that overwrites files in the old destination replaces the histories of abandoned timelines with aliases. Recovery
to `latest` is unaffected. One that refuses existing files fails for one history file until nine segments have followed.

**Tests.** `new_archive_is_complete_after_writes_returns`, `new_archive_is_complete_after_metadata_restore`, and the schedule's unit tests.
`new_backup_recovers_after_deletion_of_older_history_files` shows the open part, and is expected to fail.
