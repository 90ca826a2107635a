# A `DROP TABLE IF EXISTS` that dropped nothing blocked `diff` and `revert`

**Found by** a model-run test of repairs on application schemas.

**Symptom.** Both exited with 3 for a bad `UPDATE` in the same transaction, and such batches formed no run.

**Cause.** The statement's entry without a table counted as the loss of a table.

**Fix.** The summary omits that entry, and the controller ignores it in stored summaries. It costs nothing.

**Tests.** `update_after_drop_of_absent_table_is_reverted`, `reversal_of_run_includes_batches_that_drop_an_absent_table`.
