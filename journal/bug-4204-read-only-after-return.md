# 4204: A procedure that had committed got 25006 after `writes` had left and returned

**Found by** a model-run test of the fix for bug 3341. A retry would have repeated the committed transaction.

**Cause.** The shim decided by the present fence whether it had caused the error. A transaction that began under the fence stays read-only.

**Fix.** The shim remembers until the request's end that it has made a transaction read-only.

**Cost.** None measured.

**Test.** `committed_request_gets_08007_after_writes_has_returned`.
