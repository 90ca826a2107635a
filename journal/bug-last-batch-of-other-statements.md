# `revert --run` left the last batch of scripts with other statements

**Found by** a model-run test of repairs on application schemas.

**Symptom.** With exit code 0, 15 of 2,015 rows stayed damaged if the script used a `WITH` clause, `MERGE`, an upsert, or one statement for each row.

**Cause.** Only an `UPDATE` or `DELETE` that itself reported 20 rows was remembered as a batch's statement.

**Fix.** Without such a statement, it is the one with which the transaction reached 20 rows, by its reported counts or its statistics. The transaction's last
statement was rejected, because unrelated requests often share it. The hash is kept only after a transaction with 20 rows in one table, so that small changes of many tables make no batches.

**Cost.** Each writing statement sums the statistics of up to 256 tables, until its transaction has 20 rows. Not measured by itself.

**Tests.** `reversal_of_run_includes_last_batch_of_with_clause` and its siblings in `repairs/batch_statements`.
