# A running `DROP DATABASE` on the target failed a move of `writes`

**Found by** a model-run test of the fix of bug 3264, which had caused it.

**Symptom.** The move exited with 1 and named an open transaction, if the driver had sent a slow `DROP DATABASE` with the extended protocol.

**Cause.** A statement that began later than its transaction counted as part of a transaction block. Each message of that protocol sets the
statement's start.

**Fix.** Only the lock of a session that is idle in a transaction makes the move skip a database.

**Cost.** A move waits for a database's lock while its holder runs any statement, as it did before the fix of bug 3264.

**Test.** `writes_move_waits_for_drop_of_database_in_extended_protocol`.
