# `table restore` issued IDs again after a move of `writes` and a database's rename

**Found by** a model-run test of the operator's tools.

**Symptom.** After the target, `writes` moved, the PostgreSQL database was renamed and the table was dropped. `table restore --at` continued at ID 133 after ID 632, without a warning.

**Cause.** Later drops are listed under the database's name at the drop, and the job looked them up by its name at the target. Finding none, it returned before it applied the lost positions, which are listed by OID.

**Fix.** The job applies the positions without a listed drop too, and also looks the drops up by the database's current name. Listing them by OID would be exact, but history entries have only the name.

**Cost.** One more session if a later drop is listed under another database's name. A drop under a third name, between two renames, gets no warning, although its positions apply after a move.

**Test.** `table_restore_before_move_and_database_rename_issues_no_id_again` failed without the fix.
