# 2145: Work on a temporary table removed other DDL from `history`

**Found by** a model-run test of `history`. `BEGIN; DROP FUNCTION f; TRUNCATE temporary_table; COMMIT` had no entry.

**Cause.** A temporary relation removed the entry of the last DDL statement, even if that was not the running one. Reading showed
a second way: `DROP FUNCTION ... CASCADE` lost its own entry by dropping a temporary view.

**Fix.** A statement can remove only an entry that it has added itself. A temporary relation does so only if the command is
one on relations.

**Cost.** Other DDL on temporary objects, such as a cascade from a temporary type, can now be listed.

**Tests.** `history_lists_ddl_before_truncation_of_temporary_table` and `history_lists_ddl_that_cascades_to_temporary_view`.
