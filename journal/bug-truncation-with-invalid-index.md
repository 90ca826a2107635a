# An invalid index prevented the reversal of a truncation

**Found by** a model-run test of the repairs.

**Symptom.** After a canceled `CREATE INDEX CONCURRENTLY`, `revert` refused a plain `TRUNCATE`, because it had "also changed" that index.

**Cause.** The truncation rebuilds the index and makes it valid. `pg_dump` omits invalid indexes, so the later schema had one more.

**Fix.** The comparison ignores the indexes of the truncated tables that were invalid before. The index stays valid, so rows that violate a unique one are conflicts.
It costs one query.

**Test.** `truncation_of_table_with_invalid_index_is_reverted`.
