# The runbook's batch repair skipped a value that had been NULL

**Found by** a model-run test of the fix of bug 902.

**Symptom.** An order whose total had been NULL stayed 0, and the final list was empty.

**Cause.** `total <> 0` is not true for NULL.

**Fix.** The commands use `IS DISTINCT FROM 0`, at no cost.

**Test.** `ending_a_repairs_or_lists_null_value`.
