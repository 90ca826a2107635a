# Some batches of a script were in no entry of `history`

**Found by** model-run tests of `revert` and of the controller.

**Symptom.** After `revert --run` of every entry, rows stayed damaged: those of one large batch under 1,000 rows, or of the batches that
moved rows to another partition. After `restore --route writes`, `history` omitted the batches with which a run continued on the new branch.

**Cause.** An outlier starts a run of its own, and so does a move, which PostgreSQL counts as a deletion. A run under 1,000 rows had no entry.
For a run on two branches, only the older branch's entry was kept.

**Fix.** The search also lists each open run whose client changed one of its tables in a listed transaction within 60 s. `revert --run` reads
the stored batches of its period, and names the client's other runs on its tables. Both happen when reading, so they cover stored history, and
ingest stores what it did before. Each branch that has continued a run has its own entry.

Joining those runs was rejected: a mistake would disappear in the run of a regular job, and `--run` would revert the job's commits.

**Remaining.** A small run leaves `history` once 1,024 later runs have begun. `revert --run` still names it.

**Cost.** More entries for a client that has a listed run, and a second scan of the period's batches for `revert --run`.

**Tests.** `large_batch_of_run_is_listed_or_reverted`, `run_includes_batches_that_move_rows_between_partitions`,
`reversal_of_run_names_other_batches_of_its_client` and `history_lists_batches_that_continue_after_move_of_writes`.
