# 1821: A writer stopped although two log servers were healthy

**Found by** a model-run test of the fix in bug-601-commits-above-gap.md, which caused it. With the object store down, one
server missed a commit and returned, a second lost its disk, and the third was killed.

**Cause.** A returning server never got the WAL that it had missed, and a writer now stops when no holder of its unarchived WAL
answers.

**Fix.** Log servers copy the missing parts of closed, unarchived epochs from each other.

**Left.** The writer still stops if both holders fail before that copy, until one returns. Before the copy was added, two
simultaneous failures among five servers stalled or restarted the server in 4 of 71 rounds, against 0 of 33 with cb91853. With
the copy, none of 74 rounds had an error. We keep the stop, because without it commits above a gap were acknowledged and lost.

**Cost.** Log servers copy WAL between them when a closed epoch's archiving takes over 0.5 s. Not measured.

**Tests.** `commits_continue_with_two_log_servers_after_a_missed_commit_is_copied` passes.
`commits_continue_with_two_log_servers_during_object_store_outage`, which does not wait for the copy, is expected to fail.
