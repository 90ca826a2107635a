# `pg_receivewal` stopped after a move to a branch that forked at a segment boundary

**Found by** a model-run test of [the fix for skipped timelines](bug-pg-receivewal-skips-history-files.md).

**Symptom.** It repeated a failed `START_REPLICATION` every 5 s, and stored no WAL of the new branch.

**Cause.** It reconnected exactly at its timeline's end. PostgreSQL then omits the copy, which clients of 18.6 take for a failure.

**Fix.** The shim sends an empty copy for every timeline that ends at the requested LSN, and not only for a skipped one.

**Cost.** None.

**Test.** `pg_receivewal_follows_move_to_branch_from_segment_boundary`.
