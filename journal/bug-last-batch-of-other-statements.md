# `revert --run` left the last batch of scripts with other statements

**Found by** a model-run test of repairs on application schemas.

**Symptom.** With exit code 0, 15 of 2,015 rows stayed damaged if the script used a `WITH` clause, `MERGE`, an upsert, or one statement for each row.

**Cause.** Only an `UPDATE` or `DELETE` that itself reported 20 rows was remembered as a batch's statement.

**Fix.** Without such a statement, the next transaction must have the same set of writing statements. A connection's first batch collects them from its 20th
row on, by its reported counts or its statistics. The hash is kept only after a transaction with 20 rows in one table, so that small changes of many tables make no batches.

The first version remembered only the statement that reached 20 rows, and hashed without a bound. A model-run test of it showed that `--run` deleted
a new order whose request shared a helper statement, and that 4,000 inserts in one request took 9 s instead of 0.1 s. In the second version, the bound hid a long statement behind its row triggers, and
a subscription's transactions all had the statements of their audit trigger. The bound now exempts `UPDATE` and `DELETE`, and only clients' sessions compare sets.

**Cost.** Each writing statement sums the statistics of up to 256 tables. A batch and the next transaction hash up to 1 MB of text, and each `UPDATE` or `DELETE` after a batch hashes its request, as before. Not measured by itself.

**Tests.** `reversal_of_run_includes_last_batch_of_with_clause` and its siblings in `repairs/batch_statements`. `reversal_of_run_on_subscriber_keeps_transaction_after_last_batch`
covers the subscription. `reversal_of_run_on_subscriber_includes_last_batch` is an expected failure: a subscription receives rows without their statement or connection,
so its last batch looks like the application's next small transaction. [A later fix](bug-last-batch-of-long-request.md) hashes each request only once.
