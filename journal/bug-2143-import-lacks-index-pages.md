# After an import, a copied BRIN index omitted rows, and an unlogged `bloom` index was unusable

**Found by** a model-run test of the operator's tools. The source created both while the import followed it.

**Cause.** Those of bugs 405 and 412, whose fixes are in the shim. A stock source's WAL omits the contents of a copied range map, and
the init fork of an index with generic WAL.

**Fix.** As for bug 2142, the follower records the databases. The cutover rebuilds the BRIN indexes of each database with a copied range map, and the
unlogged indexes of extensions' access methods, whose tables are empty. A copy's visibility maps stay empty, which is safe.

**Cost.** The cutover scans each table with a BRIN index in a database that was created during the import. Not measured.

**Tests.** The cases `import_keeps_brin_index_of_database_that_source_copied` and `import_keeps_unlogged_bloom_index_that_source_created`.
