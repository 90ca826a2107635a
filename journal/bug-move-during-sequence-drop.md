# A move ended its connection if its last sequence was dropped meanwhile

**Found by** `moved_connection_behaves_like_one_on_a_stock_server`, once on an overloaded machine. That run kept only the SQLSTATE, so the cause is inferred
from its last steps. The test now prints a fatal error whole.

**Symptom.** The connection ended with 57P01, because "pg_attribute catalog is missing 3 attribute(s)".

**Cause.** To restore `lastval`, the backend opens the sequence. It must not wait for the lock, so a `DROP` could commit between two catalog rows.

**Fix.** Without the lock, that step runs in a subtransaction whose error is discarded. `lastval` then fails with 55000, as after any such drop.

**Cost.** None while the lock is free.

**Test.** `move_survives_a_concurrent_drop_of_the_last_sequence` stops the restoration between the two rows.
