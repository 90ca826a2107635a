# `table restore` issued the IDs of a rebuilt table's new sequence again

**Found by** a model-run review of [the fix for later drops](bug-table-restore-later-drops.md).

**Symptom.** After the target, a table was rebuilt with a sequence of another name. If it was then renamed, restarted, replaced once more, or dropped after a move
of `writes`, the restored table issued ID 1 or 2 after ID 500, with exit code 0. `revert` of a drop did the same after a table that was created again and renamed.

**Cause.** Only one snapshot, before the last drop of the table's name, connected the new sequence to the restored column.

**Fix.** The WAL already records each name that a sequence loses, including `SCHEMA.TABLE.COLUMN`, because a move of `writes` needs them. A sequence that a restored
column owns now continues after every sequence that has lost this column's name since the target: after its lost positions, and after its live position if it still exists.
A wrong match skips IDs, and issues none twice. The restored sequence's own lost positions are exempt as before, so a corrected `setval` does not exhaust it.

Two narrower rules were rejected before they were built. Lost positions alone miss a renamed table that still exists. Reading them only after a later drop misses it too.

**Cost.** Each table restore and each reversal of a drop lists the lost positions, and opens one more session if a table has a sequence. Not measured. A mistaken `setval` of a successor to
its maximum exhausts the restored sequence, with a warning. Only the 100 successors of a column with the highest OIDs are read for a live position.

**Tests.** In `repairs/later_drops`, `table_restore_before_rebuild_and_rename_issues_no_id_again` and the four cases after it failed without the fix.
`table_restore_ignores_corrected_setval_and_other_tables` passes with and without it.
