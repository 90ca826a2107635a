# The gateway trusted an SQLSTATE that SQL can raise

**Found by** model-run tests of the clients, of access and of request outcomes.

**Symptom.** An application's own BL001 became 40001, ended its connection, or ran a committed procedure again. A statement
that was refused an advisory lock halfway was also sent again.

**Cause.** The gateway recognized a refusal by its SQLSTATE or message, and inferred from the absence of rows that nothing
had run.

**Fix.** The shim marks its refusals with what the batch has done: nothing, statements without a commit, or a commit. The
gateway resends only the first kind, and only if each later batch has that mark too. The second ends the connection with
57P01, and the third with 08007.

The shim adds the mark where it sends the error, and not in `emit_log_hook`, which runs only for errors that are logged.

**Cost.** A query that has committed a write and is then refused ends with 08007 instead of 57P01.

**Tests.** `application_sqlstate_*`, `half_executed_statement_on_reads_runs_once` and
`refused_requests_are_resent_only_if_unexecuted`. The last replaces a test that imitated a refusal with `RAISE`, which was
this bug.
