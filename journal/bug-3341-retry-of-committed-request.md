# 3341: A move of `writes` answered 40001 to a request that had committed

**Found by** a model-run test of requests with several transactions. A client that retried its `DO` block saved the first row twice.

**Cause.** Only a forced swap, a termination and a stale route asked whether the request had committed. The write fence's 40001 and
25006, and the 57P01 of a fenced page read, did not.

**Fix.** One filter on each connection's outgoing messages turns those codes into 08007 once the request has committed. It recognizes
Branchline's errors by their routine field, so PostgreSQL's serialization failures stay. A commit now counts only after the check that can
refuse it, or every refused `COMMIT` would get 08007. The log hook was rejected, because `log_min_messages` disables it.

**Cost.** One more indirect call for each message, not timed. A committed read-write transaction counts even if it wrote nothing locally,
because it can have written through `dblink`. The server's log shows the original code.

**Tests.** `writes_move_reports_no_committed_request_as_rolled_back` and `writes_move_gives_08007_only_to_request_that_has_committed`.
The fenced page read has no case.
