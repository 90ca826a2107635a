# A restore built indexes and views in UTC

**Found by** a model-run test of `table restore`.

**Symptom.** A materialized view had wrong days, and an index missed a row.

**Cause.** The sessions kept the settings that make values' texts exact.

**Fix.** Index builds, validations and refreshes get their owner's settings, as the copy does (job-sessions.md).

**Cost.** None measured.

**Tests.** `restored_materialized_view_uses_time_zone_of_database`, `valid_rows_pass_their_check_in_time_zone_of_database`,
`restored_index_uses_time_zone_of_database`.
