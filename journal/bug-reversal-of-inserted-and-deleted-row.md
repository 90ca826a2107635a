# Overlapping reversals brought back a row that the mistake had inserted and deleted

**Found by** a model-run test of `revert`.

**Symptom.** T1 inserts a row and T2 deletes it. After `revert T2` and `revert T1 T2`, in either order, the row existed, with no conflict.

**Cause.** A chain without a net change was dropped before planning. So it got no marker, and its state `PartlyReverted` was not reported.

**Fix.** Such a chain with several commits is planned like any other. It needs no write, lock or table definition, but gets a marker, and
is a conflict if it is partly reverted. Reports count it only as a conflict.

**Cost.** Markers for those rows, and a commit even if there are no others.

**Tests.** `reversal_of_both_transactions_leaves_no_inserted_row` and `deletion_is_not_reverted_twice_by_overlapping_commands`.
