# Repairs mishandled foreign and unlogged tables

**Found by** a model-run test of `table restore`.

**Symptom.** A truncation's reversal succeeded without a foreign partition's rows, and refused an unlogged table despite
`--skip-table`. A table with a foreign partition could not be restored.

**Cause.** Only new files counted as truncations, skipping came after the refusal, and `ANALYZE` read the foreign table under its
staging schema.

**Fix.** Each truncated foreign or unlogged table must be skipped, and then is. A restore analyzes no tree with a foreign table.

**Cost.** Such a parent has no statistics until its next `ANALYZE`.

**Tests.** `reversal_of_truncation_does_not_omit_foreign_partition`, `truncation_is_reverted_with_skipped_unlogged_table`,
`table_with_foreign_partition_is_restored`.
