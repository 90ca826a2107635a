# `history` gave a late XID, or none

**Found by** a model-run test of incidents.

**Symptom.** A restore to before the oldest listed entry still had up to 6,986 damaged rows.

|Trigger|Cause|Fix|
|---|---|---|
|Small batches, then one that is notable alone|A short run was hidden once any transaction was listed|A run is hidden only if all are. It is also listed if its client goes on to truncate or drop the table|
|Batches, or one whole update, of a partitioned table|The limits applied to each partition|Partitions are added up first|
|Deletes that cascade from some batch on|Only the batch's largest change was matched|Any change of at least 20 rows is. A batch joins the unlisted runs whose tables it changes|
|`TRUNCATE` of a partition, `DETACH PARTITION`, `DROP CONSTRAINT`|They had the partition's name, or none|DDL is also listed under each table above it, and `ALTER TABLE` under its target|
|130 applications beside the script|The oldest of 128 open runs was discarded|1,024 are open, and discarding an active one is reported|
|A job's run is older than the retention|It hid its transactions, and was then dropped|It hides none, and its small batches are reported as missing|

The stored flag of a run became an enum whose first two values have the old encoding. We rejected splitting long runs by
time: `--since` would then show a later part as if it were the first.

**Cost.** A transaction with 20 changed rows in all, not in one table, now looks up its tables, and each partition's
ancestors. A search reads up to 1,024 open runs. Neither was timed. More runs are listed.

**Tests.** The cases in reproductions/restore/history.py, of which `history_lists_first_batch_of_random_mistakes` checks 40
seeded mistakes.
