# A hypertable came back without its compressed rows

**Found by** a model-run test of extensions.

**Symptom.** With chunks in a user's schema, the command succeeded with 0 rows. A restored key to a hypertable protected nothing,
and a key of a hypertable prevented the restore.

**Cause.** A hypertable was recognized only by its chunks' schema. TimescaleDB adds keys to chunks in an event trigger, which does
not fire in a job.

**Fix.** The job asks TimescaleDB for its hypertables, refuses those, and leaves out a key to or from one with a warning.

**Cost.** The operator adds such a key.

**Tests.** `table_restore_keeps_rows_of_hypertable_in_other_schema`, `restored_foreign_key_to_hypertable_is_enforced`,
`table_that_hypertable_refers_to_is_restored`, `table_that_timescaledb_lists_is_not_restored`.
