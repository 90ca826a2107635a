# A sequence issued the IDs of restored rows again

**Found by** a model-run test of `table restore`.

**Symptom.** After the reversal of `TRUNCATE; setval(...)`, or with an unlogged sequence, `nextval` gave 1. With `RESTART
IDENTITY`, inserts failed with duplicate keys during the reversal.

**Cause.** Only a logged sequence with a new file was advanced, and only after the rows.

**Fix.** A sequence continues after its position before the commit, after the previous position that `history` has for a `setval`,
and after its column's values if it has no position. That covers each sequence that feeds the tables, whoever reset it. Always
using the column's greatest value was rejected, because one row with a manual ID could exhaust the sequence. The sequences advance
first unless the reversal will probably be refused. A drop that also reset a sequence is refused.

**Cost.** A refused reversal can leave a sequence advanced.

**Tests.** `reversal_of_truncation_with_setval_issues_no_id_again`, `reversal_of_truncation_advances_unlogged_sequence`,
`inserts_succeed_during_reversal_of_truncation`, `repairs_issue_no_id_again`.
