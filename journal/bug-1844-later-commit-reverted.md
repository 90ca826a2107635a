# The runbook's batch repair reverted a later commit

**Found by** a model-run test of the fix of bug 902.

**Symptom.** After a batched `SET total = 0`, the application created an order and refunded it to 0. The commands gave it
its earlier total, and reported nothing.

**Cause.** They took every later transaction that left the damaged value for a part of the mistake.

**Fix.** `history` has no record that tells a script's small transaction from the application's, so the commands list those rows,
and the operator confirms the XIDs. One is proposed only if it damaged every row that the last batch had left. The repair
also skips and lists a row whose `xmin` is not a batch's, which the application may have corrected and then refunded.

**Not fixed.** The proposal is wrong if the application set all remaining rows to 0 in one transaction, so it needs the
operator's check. The commands for a single transaction still revert a row that was corrected and then set to 0 again.

**Cost.** A damaged row whose other columns changed later, or that a subtransaction wrote, is listed instead of repaired.

**Tests.** `ending_a_keeps_later_commit_of_damaged_value` and `ending_a_lists_later_refunds_of_older_orders`.
