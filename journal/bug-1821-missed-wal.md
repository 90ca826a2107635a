# 1821: A writer stopped although two log servers were healthy

**Found by** a model-run test of the fix in bug-601-commits-above-gap.md, which caused it. With the object store down, one
server missed a commit and returned, a second lost its disk, and the third was killed.

**Cause.** A returning server never got the WAL that it had missed, and a writer now stops when no holder of its unarchived WAL
answers.

**First fix, incomplete.** Log servers copy the missing parts of closed, unarchived epochs from each other. The writer still
stopped if both holders failed before that copy. Before the copy was added, two simultaneous failures among five servers stalled
or restarted the server in 4 of 71 rounds, against 0 of 33 with cb91853. With the copy, none of 74 rounds had an error.

**Fix.**

- When a writer replaces, closes or hands over an epoch, its process keeps the chunks that a replica may lack until they are
  archived. Every check of that epoch sends them to a replica that ends inside them. The process also checks by itself, for a
  successor on another host.
- If no holder answers and no replica can be completed, the WAL may or may not be lost. The writer then suspends commits, and
  keeps its lease, so reads continue and a returning holder costs no restart. It stops after 20 s, because its lease prevents
  `branch recover`. It stops at once only if every holder has answered that it lacks the WAL.

A suspended writer refuses a handover, because its successor would commit until its own first check. No test covers that.

The second item also fixes a variant that a unit test showed: when all log servers were down for 2 s, two checks could fail
within the last lease, which stopped the writer. Time without a quorum no longer counts.

With these, the same random script had no error in 69 rounds.

Continuing to commit while the holders are merely silent was rejected: a stopped server cannot be told from a lost disk.

**Cost.** An agent keeps up to 64 MB for each branch whose epoch had a failed replica, and asks that epoch's servers twice a
second, until it is archived. Log servers copy WAL between them when that takes over 0.5 s. Not measured.

**Tests.** `commits_continue_with_two_log_servers_during_object_store_outage`,
`commits_continue_with_two_log_servers_after_a_missed_commit_is_copied`, and in `crates/log/src/tests/lost_wal.rs`
`writer_completes_a_closed_epoch_whose_holders_are_down`, `process_of_a_closed_writer_supplies_missed_wal_to_a_writer_on_another_host`
and `commits_wait_while_no_holder_of_earlier_wal_answers`.
