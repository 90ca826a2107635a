# A session of a test branch's password stayed open on production

**Found by** a fixer's reading of [an earlier fix](bug-test-branch-password-after-move.md).

**Symptom.** After `endpoint set writes --branch test`, sessions that had logged in with the branch's password still ran statements as production's superuser.

**Cause.** Only new clients were refused. The server accepted that password from any gateway, so that open sessions could move, and a local gateway is not trusted to refuse it.

**Fix.** The server refuses the password from every origin once `writes` has reached the branch. A backend that has logged in with it ends at its next statement. It also marks itself
in shared memory, and the agent terminates the marked backends within about 1 s, which covers running statements, listeners and replication streams.

**Rejected without a trial.** Making such sessions read-only: a superuser would still read production, and run programs on its host.

**Cost.** An operator's `psql` on a restored branch ends when `writes` moves there. Sessions with the database's password stay.

**Tests.** `sessions_of_test_branch_password_end_when_writes_moves_to_it` and `password_of_test_branch_ends_when_writes_moves_to_it`, which had asserted that the session stays.
