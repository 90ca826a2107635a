# A rule read a table that was being rewritten

**Found by** a model-run test of the templates.

**Symptom.** A subquery on a kept table with a dropped column gave null for every row, so `coalesce` would keep raw values. Rows
whose masked key moved them to an unlogged partition were absent on the branches.

**Cause.** Such a table is empty until its rewrite, and a fork has no unlogged rows.

**Fix.** The query that checks the expressions reads no table itself, so its locks show what they read, also through views. A
rewritten table among those is refused, as is a row that moves to an unlogged partition. The body of a function is not examined.

**Cost.** None measured.

**Tests.** `expression_sees_the_row_of_its_table`, `masked_rows_do_not_vanish_in_unlogged_partition`.
