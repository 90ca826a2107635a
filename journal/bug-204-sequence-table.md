# A crash issued committed sequence values again

**Found by** model-run tests of the clients, of SQL semantics, of access and of pages.

**Symptom.** After `DISCARD SEQUENCES`, `SET TRANSACTION READ ONLY` or a failed `DISCARD ALL`, a transaction without an XID
committed a `nextval` that a crash then issued again. After the failed `DISCARD ALL`, a swap also lost `currval`.

**Cause.** Such a commit must flush the WAL of its sequences, which another session may have written. The shim found
them in the session's private table of sequences. `DISCARD` destroys that table, and the shim forgot its address before
the command ran, so it never found a surviving table again. It also skipped a transaction that was read-only at its commit.

**Fix.** The shim finds the sequences by their `ROW EXCLUSIVE` locks, which every `nextval` holds until the transaction
ends, also after a rollback to a savepoint. The table of locks lives as long as the process, and its absence is a
crash, not an empty list. A transaction is skipped only if it ran no query while it could write. The check for unlogged
sequences during a swap had the same shortcut, and uses the same rule now.

For `currval`, PostgreSQL's own callback for a deleted memory context clears a table's address, so no command is matched.

**Cost.** A commit without an XID in a read-write transaction scans its locks. Not timed.

**Tests.** `failed_discard_keeps_*`, `currval_survives_swap_after_refused_discard`, `swap_keeps_currval_after_refused_discard_all`,
`sequence_value_of_transaction_set_read_only_survives_crash` and `sequence_value_survives_crash_after_discard_sequences`.
