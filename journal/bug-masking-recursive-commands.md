# Maintenance commands of a masking reached other tables

**Found by** a model-run test of the templates, and of extensions.

**Symptom.** A kept child shrank during its scan, an inheritance parent had no statistics of its tree, and no hypertable could be
masked.

**Cause.** `VACUUM FULL` and `ANALYZE` of a parent include its children, which other sessions were rewriting. TimescaleDB refuses
`REINDEX INDEX` on a hypertable.

**Fix.** Each command names one member with `ONLY`, and runs with `timescaledb.restoring`. Parents are analyzed after all
rewrites.

**Cost.** None measured.

**Tests.** `kept_inheritance_tree_can_be_masked`, `template_has_statistics_of_inheritance_tree`,
`template_masks_column_of_hypertable`.
