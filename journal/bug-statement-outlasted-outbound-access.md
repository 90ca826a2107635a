# A running statement wrote foreign rows after its branch was isolated

**Found by** a model-run test of partitions.

**Symptom.** An `INSERT` into a foreign table committed 5 remote rows after `reads` had left its branch.

**Cause.** Open sockets were shut down only before a statement.

**Fix.** The same check precedes each `send` on such a socket. Ending the session would also end statements that no longer need their connection.

**Cost.** One uncontended lock for each `send` that is not to the client.

**Tests.** `running_statement_commits_no_foreign_row_after_its_branch_is_isolated`.
