# A moving transaction deadlocked with DDL

**Found by** a model-run fault test, once, in the server's log.

**Symptom.** The restoration of a transaction held an index's lock and waited for its table, which `TRUNCATE` held while it waited for the
index. The connection ended. The DDL could have been the victim too.

**Cause.** The locks were restored in the order of a hash table. DDL waits only for the locks that a transaction had at the switch, and
for at most 5 s.

**Fix.** The restoration never holds one of its locks while it waits for another. If one is unavailable, it releases the others and starts
again with that one. A table that changes meanwhile still fails the move, because each new acquisition checks for that.

**Cost.** Each lock is counted twice in the backend's local table. Not timed.

**Test.** `moving_transaction_holds_no_lock_while_it_waits_for_ddl`.
