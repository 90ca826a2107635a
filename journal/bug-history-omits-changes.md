# `history` omitted some truncations, deletions and last batches

**Found by** model-run tests of extensions and of the runbook.

|Symptom|Cause|Fix|Test|
|---|---|---|---|
|A subscription's `TRUNCATE` had no entry, and `revert` refused it|Its worker does not call the access hook|The commit also lists each table that its statistics mark as truncated|`history_lists_replicated_truncation`, `reversal_restores_rows_of_replicated_truncation`|
|A deletion from a compressed chunk had no entry if it went through a view, and formed another run than one from an uncompressed chunk|The count went to the plan's first relation, without the parent's action|It goes to the executor's target, with that action|`history_lists_deletion_from_compressed_chunk_through_view`, `run_includes_batches_of_compressed_and_other_chunks`|
|The same in a `WITH` clause|Such a statement reports no count|If compressed tuples were deleted, the summary is notable and incomplete|`history_lists_deletion_from_compressed_chunk_in_with_clause`|
|`revert --run` left a last batch of 19 rows|It was under the threshold|A connection's next write transaction after a batch counts if it repeats the statement|`reversal_of_run_includes_its_small_last_batch`|
|`history --table` gave the XID of a regular job that never wrote the table|A run has only its first XID|The search reads the stored batches up to the first one of that table|`history_separates_mistake_from_run_of_regular_job`|

Any small transaction after a batch was rejected as the rule for a last batch: on a pooled connection, `--run` would revert an unrelated commit.
The first version compared only the letters of each nested statement, and a model-run test of the fix showed the same effect with `id <= 2000` and
`id = 9000`, and with a shared cascade. It now keeps operators, and also compares the client's request
(`run_excludes_statement_with_other_operator`, `run_excludes_other_statement_with_same_cascade`).

A script whose transactions all have under 20 rows is still not listed. At the server it equals an application that repeats one statement, so adding
those up would make every such application a run.

|Option|Result|
|---|---|
|A batch has a thousandth of its table's rows, between 2 and 20|Built, and removed. `history_lists_script_that_zeroes_table_in_small_batches` passed. But an application's updates of 10 rows joined a script's run, and `revert --run` undid 400 correct rows with exit code 0 (`reversal_of_run_keeps_small_transactions_of_its_application`). That is worse|
|List a connection that has repeated one statement over half a table, as an entry of its own|Not built. It also lists ordinary workers, and after a swap or a new connection its XID is not the script's first, which is a wrong target for a restore|

**Cost.** A hash of the statement's text for each statement of 20 rows, and for the statements of the next transaction. It was not measured.
