# `table restore` did not warn of a rebuilt table that was dropped with its original

**Found by** a model-run test of the operator's tools.

**Symptom.** A migration kept the original as `old_orders`, and `DROP SCHEMA ... CASCADE` dropped both tables. `table restore orders --at`, to a time before the migration, gave no warning of the 500 later
orders. On the finder's build it also issued their IDs again, which [the fix for successors](bug-table-restore-successor-sequences.md) has ended.

**Cause.** The job skipped the drop that it had examined by the table's OID. That was the drop of `old_orders`, but the same transaction also dropped the later `orders`.

**Fix.** A drop counts as examined only if the table still had its name just before it.

**Cost.** One catalog query. A transaction that renames the table back and drops it causes a warning even if no row has changed.

**Test.** `table_restore_warns_of_rebuilt_table_that_was_dropped_with_original` failed without the fix.
