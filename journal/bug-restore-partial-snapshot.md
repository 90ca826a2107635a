# A report saw a part of a restored table

**Found by** a model-run test of `table restore`.

**Symptom.** `REPEATABLE READ` transactions counted a quarter, a half and three quarters of the rows.

**Cause.** Each range of blocks committed separately.

**Fix.** Each session has one transaction, and all commit together. The job then waits for each snapshot that appeared during
those commits. Waiting for all older snapshots was rejected, because one long report would delay the repair. The job does not see
a read replica's snapshots, so [the replica refuses them](bug-replica-table-changes.md).

**Cost.** The copy holds back vacuum while it runs.

**Tests.** `report_sees_all_or_no_rows_of_restored_table`.
