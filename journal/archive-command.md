# A complete `archive_command` archive

## Problem

PostgreSQL's archive queue is a set of `.ready` files in the data directory, which a swap or a crash discards. With a slow
command, 25 of 46 segments were missing after a swap, and stock recovery reported success. A new server's first segment
was archived with a fabricated beginning. Every branch ran the command too, under its parent's segment names.

## Options

They were judged from PostgreSQL 18's source. Only the last of each table was built.

|Queue|Verdict|
|---|---|
|The agent runs the command|Cannot run an `archive_library`, and leaves `pg_stat_archiver` and `pg_backup_stop` wrong|
|The start recreates the segments and `.ready` files|Costs in proportion to the backlog, and cannot hold back a branch: PostgreSQL creates the files with `fopen`|
|The shim replaces the archiver's directory listing with one file from the agent|PostgreSQL still runs the command. The agent decides the order, the contents and whether the branch archives at all|

Contents always come from the committed log. PostgreSQL marks a segment ready while its last record is incomplete, and a
takeover would discard that record and write other bytes under the same name.

Progress is in etcd, one transaction for each file, and not in the log: a restore forks before the parent's latest
progress, and two branches must agree on who has archived their common past.

|Segment names|Verdict|
|---|---|
|Rename segments while archiving|A base backup of the branch names the real timeline, and recovery checks it against the history|
|Switch timelines when `writes` arrives|Only a start or a promotion switches timelines, so every move would restart its target|
|A range of timelines for each branch|`recovery_target_timeline = latest` probes consecutive numbers, and would silently follow the abandoned branch|
|One counter for each database, drawn at a branch's first start and at each swap|Chosen. Numbers of other branches become small history files: 400 a day, beside over a million segments at peak rates|

The first version wrote a primary's history file just after its start. An archiver that asked sooner archived an old
segment under the current timeline's name, and the recovery test failed on its second run.

## Aliases

A history file whose last timeline ends at `FFFFFFFF/FFFFFFFF` makes recovery stay on that timeline. A promotion takes the first
number after its recovery target that has no history file. Creating a file for each number that other branches hold would put one
`fopen` for each of them in the pause. The standby's target is such an alias just below its allocated number instead.

## A server below the highest timeline

`writes` can return to a branch with a lower timeline, and a restore of etcd leaves every server below the numbers that it skips. The
first design archived an alias as the last history file. A base backup of that server then needed every history file up to the
alias. If the destination had changed or had lost them, stock recovery succeeded with 1,000 of 2,000 rows (bug 3044).

|Option|Result|
|---|---|
|Resend the files when the archiver's settings change, ascending, until one is refused|A destination that was used before refused the first, and lacked the last (3222)|
|The same, descending|The mirror image (3321)|
|Resend each file by itself|PostgreSQL spends 2 s on each refusal, so segments had to precede the last of 128 files (4141). A change before an upgrade (4142), inside a script, or by deletion was never noticed|
|Store each history file, and resend those bytes|Not built. It still cannot know when|
|Archive only on the highest timeline|Chosen|

`Schedule::begin_attempt` enforces that rule. A start takes a new timeline if its own is outdated. A running server reports the
need in its status, and the leader swaps it. We had rejected this as a swap that nobody requested, although it was the documented
workaround. The archive now gets no alias above a server's timeline, and no name is passed twice with different contents, except
after a restore of etcd. The first timeline after such a restore waits for a backup, because a second restore of the same backup
would not skip its number.

The costs are one swap, which ends replication connections and sessions that cannot move, and a pause of archiving until it ends.
`every_base_backup_recovers_after_random_changes_of_the_archiving_server` checks the rule with stock recovery.

## Unknown outcomes

A server can die after the command succeeded and before etcd knew. The manual's own example, `test ! -f ... && cp`,
then refuses the file forever. Blocking would end the backup at the first crash under load, and skipping at the first
failure would leave a gap during an outage. So only a file with an unknown outcome is set aside.

The first version gave such a file up after four refusals with a success between each two. That left a silent gap if the
command was flaky, or if the crash had truncated the copy. The file now stays pending until the command succeeds. A retry
after every other file would cost 2 s each, so the interval grew eightfold, up to 4,096 files.

That still hid a truncated copy behind a healthy-looking archive, so a refused file now blocks
(bug-707-truncated-archive-file.md). The backoff remains for the history files of lost timelines.

## A restored etcd

The backup can lack timelines that servers have written on. Their segments were then skipped as another branch's, and
their numbers could be allocated twice. Waiting for the backup at each allocation would put object writes on a restore's
path. Instead every 64th allocation waits, and a restore of etcd skips 128 numbers, whose segments any branch that has
them may archive. Files from before the restore are passed to the command again.

## Limits

Files are archived one at a time, as on a stock server, and each adds two sequential etcd round trips. With `cp`, a
backlog of 1,000 segments from before a crash drained at 63 a second, in one run of a test build on an overloaded machine
with no network delay. 12,000 TPS produce about 16.
