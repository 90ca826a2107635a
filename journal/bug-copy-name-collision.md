# `table restore --as` gave two relations one name

**Found by** a model-run test of the repairs.

**Symptom.** With the indexes `orders_by_total` and `by_total`, `--as old_orders` exited with 3: `relation "old_orders_by_total" already exists`.

**Cause.** A copy's relation gets the copy's name in place of the table's prefix, or before its name if it has no such prefix.

**Fix.** If a relation with that prefix exists too, the one without it is named by its OID, as a name that would be too long is. Such a name also has a hash of the copy's name:
with only its first 12 characters, a model-run test of the fix could not restore `orders_backup_2` beside `orders_backup_1`.

**Cost.** One index look-up for each relation.

**Tests.** `copy_keeps_indexes_whose_names_differ_only_by_prefix_of_table`, `second_copy_with_same_prefix_is_restored`.
