# One set of rules for the SQL sessions of jobs

**Found by** model-run tests of `revert` and `table restore`, and a review of their causes.

Each job had built its own session, and each had left out something else.

|Symptom|Cause|Rule|Test|
|---|---|---|---|
|`revert --merge` ran a table owner's function as the superuser on production, and committed its writes. `diff` and `table restore` ran it on their temporary branches|The planner evaluates the constant calls of index expressions, even for a `SELECT` by TID. Only some sessions set `branchline.copy_role`|`crates/jobs` sets it in every session that it opens|`merge_runs_no_index_function_as_superuser_on_production`, `index_function_does_not_run_as_superuser`, `reversal_runs_no_index_function_as_superuser`|
|A dry run waited 60 s for a transaction that had long committed|It was prepared when the temporary branch began, and only some sessions rolled it back there|Every session on a temporary branch does|`dry_run_ignores_prepared_transaction_that_has_committed`|
|A valid row was a conflict, because `CHECK (day = created_at::date)` ran in UTC|The settings that make values' texts exact also applied to users' expressions|Expressions get their owner's settings, as `SET` clauses of the function that runs the statement. A second function formats the returned values under the fixed ones|`reversal_evaluates_constraint_in_database_time_zone`|
|A reversal never got its table locks beside short transactions|It always locked in the order of OIDs, and the clients used the opposite one|The table whose lock failed last comes first|`reversal_of_two_tables_commits_beside_short_transactions`|
|A reversal failed behind autovacuum|PostgreSQL cancels a worker after `deadlock_timeout`, which was longer than the reversal's `lock_timeout`|`deadlock_timeout` is 10 ms|`reversal_interrupts_autovacuum_of_its_table`|
|A reversal blamed other transactions' locks when a row had to return to a new partition|Only merged rows loaded all partitions, and an unknown one counted as contention|Every moved row loads them|`row_returns_to_partition_that_was_created_since`|
|A job repeated a statement that exceeded a configured limit|All of SQLSTATE class 53 counted as transient|53200 and 53400 are refusals|`reversal_in_large_compressed_chunk_ends`|

`lc_monetary`, `xmloption` and `array_nulls` stay fixed, because the statement that evaluates the checks also parses the values.

A model-run test found two refusals that the first version of the owner's settings had added. An unqualified `default_text_search_config` was set
under the job's path, and is now qualified with the owner's. A superuser's setting of a library that loads later failed in the owner's function, so the
session assigns names with a dot (`reversal_works_with_unqualified_text_search_configuration`, `reversal_works_with_superuser_setting_of_unloaded_library`).

**Cost.** Users' SQL functions are not inlined in a job. Each table lock is a round trip on a local socket. If an owner's time zone
or formats differ from the job's, a returned value that depends on them costs one more function call. None of these was measured.
