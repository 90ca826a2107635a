# A cutover could never finish if its repair met a prepared transaction or a temporary table

**Found by** an independent model-run test of the fixes for archives and imports. The fix for bug 2143 caused it.

**Cause.** `REINDEX` waited for the recovered transaction's lock, and refuses another session's temporary index. Every database
created during the import was repaired.

**Fix.** Temporary indexes are skipped, and a locked index is marked invalid, which keeps answers right. Only a database with a
copied range map is repaired (bug 2282).

**Cost.** Such an index needs `REINDEX`; the server's log names it.

**Tests.** The cases `cutover_finishes_with_prepared_insert_in_new_database`,
`cutover_finishes_with_temporary_brin_index_in_new_database` and `cutover_finishes_with_locked_copy_of_brin_index`.
