# `--skip-table`, `--keep`, `--add` and `diff --table` ignored inheritance children

**Found by** a model-run test of `revert`.

**Symptom.** A reversal deleted the rows of a skipped audit log, which its child stored. `diff --table` counted no rows.

**Cause.** A name selected a table's partitions, but not its other descendants, although `history` lists those under the parent.

**Fix.** A name selects its whole tree in `pg_inherits`, and a column's policy applies to each member by the column's name. Foreign keys
keep their own list of ancestors, because children do not inherit them. A view's name, which selected nothing, is an error.

**Tests.** `skipped_table_keeps_rows_of_its_children`, `kept_column_stays_in_rows_of_children` and `diff_of_table_counts_rows_of_its_children`.
