# A statement that still runs on the old server reads its catalogs

**Found by** a model-run test of the fix for bug 105.

**Symptom.** After a swap and then DDL, such a statement did not find a new enum label or table: `to_regclass` gave NULL, and a
cast failed. On one server it can find them, although its snapshot precedes the DDL.

**Cause.** PostgreSQL reads catalogs with their latest snapshot, through calls inside its executable that the shim cannot wrap.

**Not fixed.** No code was tried. A running report needs catalog reads to finish, as for each function's first call, so refusing
them would fail ordinary reports. Refusing them only after DDL on the new server needs a channel between the two servers.

**Test.** `running_statement_reads_no_stale_catalog_after_swap`, which is expected to fail.
