# A running function ignored its timeout without the log quorum

**Found by** a model-run test of the fixes for stale reads on replaced servers.

**Symptom.** `statement_timeout` and cancel requests had no effect until the quorum returned, or the connection ended with 57P01.

**Cause.** The fix for bug 3001 reused the wait that follows a receive, which cannot raise an error, inside statements.

**Fix.** The wait inside a statement processes interrupts.

**Cost.** None measured.

**Tests.** `statement_timeout_stops_running_function_without_quorum`.
