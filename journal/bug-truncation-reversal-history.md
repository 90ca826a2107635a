# A truncation's reversal was not listed as one

**Found by** a model-run test of `revert`.

**Symptom.** `history` showed `COMMENT` without a table, and the reversal could not be reverted. A partition that was detached
since got rows under its former root's name.

**Cause.** The `COPY` transaction did not announce its tables, and its marker is a catalog change.

**Fix.** It announces them. The catalog changes of a transaction that is listed as `REVERT` are the job's own, so its reversal
ignores them. A changed root is refused, as is a renamed enum label (bug-restore-changed-type.md).

**Cost.** None.

**Tests.** `reversal_of_truncation_is_listed_and_can_be_reverted`, `truncated_rows_keep_their_enum_values`.
