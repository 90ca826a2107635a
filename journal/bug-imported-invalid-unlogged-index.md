# An imported database with an invalid index of an unlogged table could not be copied

**Found by** a model-run test of the operator's procedures.

**Symptom.** `CREATE DATABASE ... TEMPLATE` failed with 58P01 if a concurrent index build had failed on the source during the import.

**Cause.** A stock server logs no file of such an index, so the WAL shows only its catalog rows.

**Fix.** If the source has unlogged tables, the cutover looks for those rows in each database. It rebuilds each index on the empty table, and marks it invalid again.
A recorded repair was rejected: no WAL record names the need, and it would make more prepared transactions refuse a cutover.

**Cost.** One login for each database at such a cutover.

**Test.** `imported_database_with_invalid_unlogged_index_can_be_copied`.
