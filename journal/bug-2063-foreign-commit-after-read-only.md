# A forced swap answered 40001 for a foreign write before SET TRANSACTION READ ONLY

**Found by** a model's reading of the fix for bug 1061, and then a case.

**Symptom.** The foreign server saved the row, and the client got 40001.

**Cause.** A commit without an XID counted only if the transaction was writable at its end.

**Fix.** It counts if the transaction has been writable during any query.

**Cost.** None.

**Test.** `forced_swap_reports_no_foreign_commit_of_read_only_transaction_as_rolled_back`.
