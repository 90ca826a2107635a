# A partition's indexes prevented its restore

**Found by** a model-run test of the repairs.

**Symptom.** `table restore` of one partition exited with 3 if it had two indexes on the same columns, or if the parent had lost an index since.

**Cause.** `ATTACH PARTITION` gives each of the parent's indexes the partition's oldest one that matches, and ignores its direction. The dump's
`ALTER INDEX ... ATTACH` then failed, as it did for an absent parent index.

**Fix.** Indexes on the same columns are built in the order of their parents' indexes, which makes that choice right. The dump's statement is omitted.

**Cost.** Such indexes of one partition are not built in parallel. An index whose parent is gone stays as the partition's own.

**Tests.** `partition_with_two_indexes_on_same_columns_is_restored`, `partition_with_unique_index_before_primary_key_is_restored`,
`partition_is_restored_after_drop_of_parent_index`.
