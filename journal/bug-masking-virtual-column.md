# A masking rule read a virtual column as null

**Found by** a model-run test of the templates.

**Symptom.** `CASE WHEN NOT is_staff THEN ... ELSE email END` kept every raw address, without a warning.

**Cause.** Rules read a staging table with the raw files, which declared each column as an ordinary one. A row stores null for a
virtual column.

**Fix.** The staging table has the generation expression. What it cannot imitate, `tableoid` and the row type, is absent from the
query that checks each expression, and so is refused before any rewrite.

**Cost.** A rule that reads `tableoid` is refused. It used to get the staging table's.

**Tests.** `expression_reads_virtual_generated_column`, `expression_sees_the_row_of_its_table`.
