# A domain's check read stale data on a replaced server

**Found by** reading the fix for bug 2261, which caused it. The case confirmed it.

**Symptom.** After a swap, a volatile function cast text to an array of a domain whose check calls `lo_get`. The check saw the old
object and raised 23514. One server accepts the value.

**Cause.** The shim recorded functions only while a simple expression was initialized. An input function initializes a domain's check
later, during the evaluation.

**Fix.** It also records them between a library's `GetTransactionSnapshot` and its `PopActiveSnapshot`. A cast to the domain itself
takes no new snapshot, and gave 23514 without a swap too.

**Cost.** One more wrapped call for each simple expression that takes a snapshot. Not timed.

**Test.** `domain_check_in_simple_expression_reads_nothing_stale_after_swap`.
