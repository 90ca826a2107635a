# Cases that failed now and then through their own fault

## The write that exceeds a storage limit

**Found by** CI, as one failure of `storage_limit_stops_and_resumes_token`. Its output was not kept. With 28 copies on saturated cores, 12 of 224 runs failed, all
with SQLSTATE 25006 at the commit of the case's large write.

**Cause.** The case assumed that the write which exceeds the limit commits. But its WAL can be archived and measured while it runs, and the limit then refuses the
commit, as documented. `storage_limit_ends_statement_that_writes_late` had the same assumption.

**Fix.** Both pause the controller during that write, and keep every assertion. 120 of 120 runs passed, with 12 copies on saturated cores. Accepting either outcome was
rejected: a writer that is ended early stores less than the case asserts.

## A connection that a thread still uses

**Found by** CI, as a SIGSEGV of the runner of `termination_of_agent_session_in_pause_does_not_restart_server`. Its cluster kept the ports of 11 later cases.

**Cause and fix.** The cleanup closed a connection while a thread was in libpq with it. `close_unused_connection` leaves such a connection to the cluster's end.
