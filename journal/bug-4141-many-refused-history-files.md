# 4141: Behind many refused history files, recovery of a new base backup ends at the next swap (open)

**Found by** a model-run test of the fix of bug 3321, with that bug's steps and a `metadata restore`. The archive refused over 128 resent
history files, and lacked the one that was resent last. Stock recovery succeeded with 1,000 of 2,000 rows.

**Cause.** With `MAX_URGENT_RESENT_FILE_COUNT` refused files pending, segments precede the remaining resent files. The archive then has a base
backup's segments before the history files that recovery probes. By reading, the gap closes once every file has had an attempt, at 2 s or
more for each refusal. Its duration was not measured.

These fixes were rejected by reading, and not implemented:

|Rejected|Reason|
|---|---|
|Attempt every resent file before any segment|An edit of the command would stall archiving for minutes|
|Resend in ascending order, or from both ends|The archive can lack any subset, as in bugs 3222 and 3321|

**Workaround.** After a swap, a base backup needs none of the resent files.

**Test.** `new_backup_recovers_behind_many_refused_history_files` is expected to fail.
