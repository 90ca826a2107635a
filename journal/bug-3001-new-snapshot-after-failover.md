# A running request took stale snapshots after a failover

**Found by** a model-run test of failovers.

**Symptom.** A volatile function kept running on a server that was replaced but alive. Over 10 s after the new server had acknowledged an
insert, its next query counted no rows. It showed on a direct connection, and through a gateway in the same partition.

**Cause.** The lease was checked only when input arrived. The check at each statement, from bug 105, covered only a swap.

**Fix.** A client's backend needs the lease after each new snapshot: at a statement's start, after a library's `GetTransactionSnapshot`, and
at a catalog look-up. A cursor or a stable function's query shares an earlier snapshot, and continues. If the server is released during
the wait, the rules of a swap apply instead.

**Cost.** One clock read for each of those. Not timed. While the log has no quorum, a running request now waits at its next snapshot, and
ends with 57P01 after 10 s, as a new request does.

**Tests.** `running_request_takes_no_stale_snapshot_after_failover`, `partitioned_gateway_returns_no_stale_snapshot_after_failover` and
`later_statement_of_request_sees_commit_after_failover`, which a second test wrote as bug 3025.
`fenced_server_names_the_cause_of_failed_reads_and_commits` started its statements on a closed server, which now refuses them. They now
wait inside the statement, and the log servers are paused, because a commit once succeeded before it noticed the closing.
The tests of `commit_exposure` and `early_release` take snapshots while the quorum is paused, and one failed after the lease's 2 s.
They now extend the lease in shared memory.
