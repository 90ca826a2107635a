# `table restore --as` gave two relations one name

**Found by** a model-run test of the repairs.

**Symptom.** With the indexes `orders_by_total` and `by_total`, `--as old_orders` exited with 3: `relation "old_orders_by_total" already exists`.

**Cause.** A copy's relation gets the copy's name in place of the table's prefix, or before its name if it has no such prefix.

**Fix.** If a relation with that prefix exists too, the one without it is named by its OID, as a name that would be too long is.

**Cost.** One index look-up for each relation.

**Test.** `copy_keeps_indexes_whose_names_differ_only_by_prefix_of_table`.
