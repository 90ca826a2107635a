# The transaction after a failed report read stale data on the replaced server

**Found by** a model-run test of readers in swaps.

**Symptom.** With `REPEATABLE READ` as the default, a transaction failed before a swap. `ROLLBACK; SELECT ...` then ran on the old server, and
missed an acknowledged commit.

**Cause.** A flag said that the transaction had fixed its snapshot before the release. It was set again in the failed state, and no callback
follows the `ROLLBACK` of a failed transaction to clear it.

**Fix.** The permission is now the local ID of the transaction that has it, so it needs no clearing.

**Cost.** Such a request ends its connection with 57P01, as it does with `READ COMMITTED`.

**Test.** `request_after_rollback_of_failed_report_sees_commit_after_swap`.
