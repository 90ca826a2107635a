# The wait of an uncaught catalog error ignored timeouts

**Found by** a model-run test of the checks of running requests on replaced servers.

**Symptom.** Without the log quorum, a running request that named an absent table ignored `statement_timeout` and cancel requests, and
ended with 57P01.

**Cause.** The fix of bug 3208 waits for the lease in the log hook. By then PostgreSQL has stopped its timers and holds interrupts.

**Fix.** The wait itself checks for a cancel request and for the finish time of the statement timer, and then changes the report to 57014.

**Cost.** None measured. `transaction_timeout` still does not stop this wait, which lasts at most 10 s.

**Test.** `statement_timeout_stops_wait_of_catalog_error_without_quorum`.
