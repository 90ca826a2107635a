# 4122: A swap made a read-write transaction fail with 25006 after a read-only savepoint

**Found by** a model-run test of the clients, with `REPEATABLE READ` on `writes`.

**Cause.** The shim took the subtransaction's access mode for the transaction's, so the swap left it on the old server as a reader.

**Fix.** While a subtransaction has set the access mode, the transaction counts as a writer, unless its endpoint is read-only.

**Cost.** A swap waits for it.

**Test.** `transaction_writes_after_read_only_savepoint_in_swap`.
