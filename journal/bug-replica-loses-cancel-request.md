# A replica lost a cancel request during its wait for replay

**Found by** a model-run test of the replicas. `pg_sleep(10)` ran to its end although it was cancelled after 0.5 s.

**Cause.** The wait is inside `recv`, where PostgreSQL regards the session as idle and discards the request.

**Fix.** The shim remembers the request, and raises it again when the statement starts. `ReadyForQuery` forgets it.

**Cost.** None.

**Tests.** `cancel_request_ends_query_that_waits_for_replay`.
