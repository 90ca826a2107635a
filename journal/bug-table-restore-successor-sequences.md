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

## Regression: the task exceeded the limit of a call

**Found by** a model-run test of the fix.

**Symptom.** After 12,000 unrelated tables with a serial column were dropped, `table restore` and `revert` of a drop gave no answer in 150 s.

**Cause.** The task had every lost name and position of all sequences. It exceeded the agent's limit of 2 MiB for a call, and the controller repeated the call after each status 413.

**Fix.** Above 1 MiB, the task has none of the later drops. The job sends the OIDs, names and hashes of its own tables and sequences in its reply to `RunJob`, and the controller's next call has
the matching entries. So their size depends on the restored tables, and not on unrelated ones. The controller cannot select them alone, because only a snapshot has the columns' names.
Two options were rejected before they were built. A higher limit only moves the failure, and merging the positions of several names can exhaust a sequence.

**Cost.** `RunJob` and its reply each have a new optional field. A task of up to 1 MiB is as before, so it works in any mix of releases. An older agent fails a larger one with an error
that asks for its upgrade, and ignores no position. If an older controller takes over such a job, the job starts again after 60 s. The query takes up to 0.5 s, the interval of the calls.

**Open.** The task of `table restore` still has one LSN and XID for each later transaction that drops a table, as it had before this fix. By calculation, it reaches the limit after 25,000 to 50,000 of them.
A column that does not own its sequence is not matched: `table_restore_with_separate_sequence_issues_no_id_again` is an expected failure.

**Tests.** The two cases of `repairs/sequence_history` with `after_many_scratch_tables` in their names failed without the fix.
Single runs beside the build without the fix confirmed a small task with an older controller, and with older agents and page servers, and the older agent's error for a large task.
