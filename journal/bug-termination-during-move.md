# A terminated connection continued on another server

**Found by** a model-run test of the clients and connectors.

**Symptom.** After `NOLOGIN` and `pg_terminate_backend` during a swap, some connections moved and kept committing. A terminated query ran again on
another replica.

**Cause.** A shutdown gives a backend the same error. The gateway told them apart by a login to the same server, which a move skips.

**Fix.** The backend marks the error if its postmaster's lock file says that the server is still running, and it has not been replaced. A
marked error always ends the connection. An unmarked one still gets the login.

The first version skipped the conversion to 08007 for a marked error, so a terminated request that had committed got 57P01.
`interrupted_request_that_has_committed_has_an_unknown_outcome` showed that.

That was not enough: `revoked_role_commits_nothing_after_termination_that_unblocks_swap` still failed in its fifth attempt. A backend can handle
the signal after the switch, when it no longer marked the error, and its session can have left it without reading that error. Nobody read a
spare backend's error either, although after a swap the spare is a report's only visible backend.

**Second fix.** The termination of any backend of a session sets one flag, which forbids every later move.

- The shim replaces `kill`, and records the PID in shared memory before the signal. The swap reads that list after the release, and sends it with the
  call that moves the sessions. So the result does not depend on when the backend runs. A reader's `pg_terminate_backend` that the release
  overtakes fails with 40001.
- A session reads the pending input of each backend that it leaves or discards, which covers the other moves.
- A reader on a replaced server watches its spare. A spare on another branch does not count, because that branch's owner may end all its sessions.

**Cost.** One file read for each termination, one `recv` for each move, 64 kB of shared memory, and an optional field in two calls.

**Tests.** `terminated_query_on_replica_does_not_run_again`, `revoked_role_commits_nothing_after_termination_that_unblocks_swap`,
`terminated_report_ends_after_swap`, and `connection_does_not_move_before_its_backend_handles_termination`, which pauses the backend and so needs no race.
