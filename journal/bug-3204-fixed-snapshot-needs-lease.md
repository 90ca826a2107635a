# A running `REPEATABLE READ` report ended without the log quorum

**Found by** a model-run test of the fixes for stale reads on replaced servers.

**Symptom.** After 12 s it got 57P01 in a function or a `DO` block, although it took no new snapshot.

**Cause.** The fix for bug 3001 required the lease at each query, whatever the isolation level.

**Fix.** A transaction with a fixed snapshot needs the lease once after it has taken that snapshot, and for each new request.

**Cost.** Its catalog look-ups do not see a successor's DDL, as in a swap.

**Tests.** `running_repeatable_read_report_outlasts_loss_of_quorum`.
