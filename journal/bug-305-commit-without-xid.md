# The branch that `writes` had left still committed some writes

**Found by** model-run tests of recorded histories and of requests' outcomes.

**Symptom.** A transaction that outlasted a move of `writes` committed its `nextval` or `NOTIFY`, and the new branch issued
the same values. One with a local and a `postgres_fdw` write got 40001, but its remote row was saved. A new case showed that
a write to a foreign table alone committed too.

**Cause.** The shim checked the fence only for a transaction with an XID, and in a callback that ran after that of
`postgres_fdw`, because PostgreSQL runs the newest first.

**Fix.** The check also covers a transaction that has a write lock on a sequence or a foreign table, has notified, or has
called a function that a read-only endpoint refuses. It counts as a pending commit, so the move waits for it.

`postgres_fdw` registers its callback at its first connection, not when it is loaded, so registering again after each load
would not help. The shim intercepts each library's `RegisterXactCallback`, and moves its check in front. The checks for a
released server and for unlogged relations are part of it. A transaction that has passed is not checked again.

**Cost.** `currval` and `pg_sequences` take the same lock as `nextval`, so a read-write transaction that has used them and
outlasts the move also gets 40001. A remote commit counts towards the 2 s for which a move waits for pending commits.

**Tests.** `nextval_without_xid_after_writes_move`, `notify_commit_after_writes_move`, `refused_commit_saves_no_foreign_row`
and `left_branch_commits_no_write_without_xid`.
