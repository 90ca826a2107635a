# A replica lost a cancel request during its wait for replay

**Found by** a model-run test of the replicas. `pg_sleep(10)` ran to its end although it was cancelled after 0.5 s.

**Cause.** The wait is inside `recv`, where PostgreSQL regards the session as idle and discards the request.

**Fix.** The shim remembers the request, and raises it again when the statement starts. `ReadyForQuery` forgets it.

**Failed attempt.** The first fix kept any pending request. PostgreSQL leaves one for an idle session pending until it has read the next
message, so a model-run test of that fix saw the next query fail in 200 of 200 tries. Only a request that arrives during the wait
counts now (`cancel_request_for_idle_replica_session_is_ignored`).

**Cost.** None.

**Tests.** `cancel_request_ends_query_that_waits_for_replay`.
