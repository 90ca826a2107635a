# Restoring currval waited for a lock

**Found by** model-run tests of the clients and of recorded histories.

**Symptom.** After a swap, a connection hung if a prepared transaction had locked its last sequence, even in the
`COMMIT PREPARED` that would release the lock.

**Cause.** To create PostgreSQL's table of sequences and to select the entry for `lastval`, the restoration called
functions that lock the sequence.

**Fix.** The table is created by a call for a sequence that does not exist, in a subtransaction. The entry for `lastval`
names the current transaction, so `nextval` takes no lock, and has a reserved value, so it reads no page. A conditional
lock protects the catalog read where it is granted. Without it, a `DROP` that commits at that moment can end the connection
with an error.

**Cost.** One subtransaction for each move of a session that has used a sequence.

**Tests.** `move_does_not_wait_for_locked_sequence` and `commit_prepared_with_sequence_lock_after_swap`.
