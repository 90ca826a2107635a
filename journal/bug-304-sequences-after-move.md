# 304: After `writes` moved, sequences issued committed IDs again

**Found by** model-run tests of the incident runbook, of client histories and of command outcomes. The move exited with 0 and
no warning, and the next ID was 133 after 1,100 had been issued, or 2,014 after 3,000. Once, an unrelated `integer` sequence
was set to its limit.

**Cause.** The move read the old branch's head, and then searched its history for the files that the head lacked. Each of these
escaped: a file that was replaced and then dropped, a drop during the move, a two-phase drop, a closed database, an earlier
branch of `writes`, a `setval` whose transaction spanned the fork, and a `nextval` between the shim's read and the `setval`.
OIDs were matched although both branches allocate the same ones after a fork.

**Fix.** A sequence's high-water mark on a branch is the furthest of its head's position and of the positions that it has lost
since the fork. The shim logs every lost position, and the first shard indexes them.

- Before a commit or a `PREPARE`, the shim logs the position of each sequence file that PostgreSQL is going to remove. No list
  of commands is involved, and unlogged sequences are covered.
- The shim performs `setval` itself, so that reading and changing the position take one hold of the buffer lock.
- The index has the transactions that are open at each LSN, so a position that one of them lost before the fork counts too.
- Both passes of a move use the marks. The first also reads each earlier branch of `writes` whose values the target may lack.
- An OID matches only if it is older than the fork. A `CYCLE` sequence follows the latest branch.
- `DROP DATABASE` logs no positions, and cb91853 logged only `setval`. For a file that has gone without a record, the search
  remains. It now follows a sequence through all of its files, and rolls back prepared transactions on its temporary branches.
- An unknown position fails the move. With `--force` the other positions are carried over, and the command gives the reason.
- The agent's advisory lock is gone (bug 311). Each advance checks the position again, and a transaction has at most 250.

|Rejected option|Reason|
|---|---|
|One mark for each sequence, for all time|A move would undo a deliberate restart from before the fork, and could exhaust the sequence|
|Marks from PostgreSQL's own sequence records|They name a file and no sequence, go to the page's shard, and omit unlogged sequences|
|Scan the WAL during the move|The time grows with all WAL since the fork|
|A stronger lock in `setval`|It would wait for every transaction that has called `nextval`, and add deadlocks|

**The first fix had six faults,** which an independent model-run test found. Each has a case in `endpoint_moves`.

|Number|Fault|Fix|
|---|---|---|
|1087, new|An earlier branch counted as left after the fork if it had any later commit, and the agent commits there. Its exhausted sequence then overrode the operator's correction|The endpoint records when it left each branch|
|1084, new|The OID counter is logged ahead, so a parent's later sequences looked like lost files of the fork. Beyond the retention that was an error|The first shard says which files the fork had|
|1088, new|A sequence that the target had rewritten made the second pass search, and hold writes for 3 to 4 s|That pass reads a past state only before a relevant `DROP DATABASE`|
|1083|A database that was created after the fork and dropped again was never read|The shim logs the name of each dropped database|
|1085|One locked sequence on the target failed the read of all|Locked sequences are skipped, and named in the error|
|1086|The position before any `ALTER SEQUENCE` hid a `CYCLE` sequence's next cycle|A position that the new file keeps does not count for such a sequence|

**Older history.** cb91853 logged no removed files. After the search has found the commit that dropped a shared sequence, it also reads
the state before each later commit that drops, truncates or alters an object of the same name, up to 32. A fixture has such history for
`sequence_continues_after_old_release_dropped_it_twice`.

That left four gaps for a target from before the upgrade: a file that one transaction created and replaced, a value that raced `setval`, a name
that only the target reused or that the source freed by a rename, and every `setval` of the first 0.1.0 build. So such history now counts as
an unknown position. Each log's record has the LSN of the last commit or abort before this release's first epoch, and the first pass fails if
the source's history after the fork begins before it. With `--force` the search still runs, and its positions are carried over.

|Rejected option|Reason|
|---|---|
|Fail only if the old range has DDL or a `setval`|The first build logged no `setval`, and cb91853 logged none that looked like an advance just before it raced `nextval`. No summary proves a range harmless|
|Read the old range's WAL|Its sequence records name files, and a file that one transaction created and replaced is in no catalog state. The time grows with the WAL, which cleanup may have deleted|
|Compare the fork's time with that of the upgrade|A fork's time is that of its last commit, so an idle database would be refused for good|

The cost is one more read of etcd for each log since the fork, and `--force` for a target from before the upgrade, even if no sequence was
touched.
`sequence_continues_after_old_release_restarted_it_twice_in_one_transaction` shows the refusal, and that a target after the upgrade needs no `--force`.

That rule looks at where transactions end, so it missed one that the old release prepared and this one committed: the next ID was 1 after
1,000. Each log's record now also has the end of the old release's WAL. The first pass fails if a transaction that is prepared there has
not ended at the fork. This costs one read of etcd for each ancestor, and one call to the first shard after an upgrade. The check needs the
state at that LSN, so it ends when the upgrade leaves the retention. Refusing after that would need `--force` for good on an idle database.
`sequence_continues_after_commit_of_transaction_that_old_release_prepared` starts from a fixture that cb91853 wrote.
One attempt with that fixture, a retention of 1 s and `gc` did not reproduce the remaining gap. The move was refused, because the sequence's
last position was older than the retained history. A commit within the retention, after the upgrade has left it, was not tried.

**Cost.** A commit does one catalog look-up for each file that it removes, and reads each dropped sequence's page. While
gateways hold the endpoint, the move also reads the target's sequences and asks the first shard. An unlogged sequence makes a
move need `--force` if the old branch's server hangs. On a loaded machine, three alternating moves with 200 used sequences
took 0.6 to 0.7 s with a development build of the fix and 0.4 to 0.6 s with cb91853. One with 20,000 took 13.5 s and 11.4 s.

**Tests.** The cases of `incidents_sequences`, `histories_sequences` and `sequences`, `writes_move_keeps_unrelated_sequence`,
and the unit tests of `sequence_positions.rs` and `rewinds.rs`. Nine of those cases also passed in a manual run in which cb91853
ran everything before the last move.
