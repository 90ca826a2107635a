# A partition with partitions could not be restored

**Found by** a model-run test of the fixes of `table restore`.

**Symptom.** The command exited with 3 and "multiple primary keys" if the root had a primary key.

**Cause.** An inner `INDEX ATTACH` depends on the root's key, so it counted as external and followed the partition's own
attachment. PostgreSQL ignored the still invalid index, and built another.

**Fix.** An attachment is external only if its statement names a parent outside the staging schemas.

**Cost.** None.

**Tests.** `unusual_tables_are_restored_exactly`.
