# A terminated connection continued on another server

**Found by** a model-run test of the clients and connectors.

**Symptom.** After `NOLOGIN` and `pg_terminate_backend` during a swap, some connections moved and kept committing. A terminated query ran again on
another replica.

**Cause.** A shutdown gives a backend the same error. The gateway told them apart by a login to the same server, which a move skips.

**Fix.** The backend marks the error if its postmaster's lock file says that the server is still running, and it has not been replaced. A
marked error always ends the connection. An unmarked one still gets the login.

The first version skipped the conversion to 08007 for a marked error, so a terminated request that had committed got 57P01.
`interrupted_request_that_has_committed_has_an_unknown_outcome` showed that.

**Cost.** One file read for each termination.

**Still open.** `revoked_role_commits_nothing_after_termination_that_unblocks_swap` still failed, in its fifth attempt. Probably the backend
handles the signal only after the switch, when it no longer marks the error, or its session has already left it. A spare backend's termination
is not noticed either (`terminated_report_ends_after_swap`).

**Test.** `terminated_query_on_replica_does_not_run_again`.
