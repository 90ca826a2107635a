# An import copied a Branchline source's `ALTER SYSTEM` settings

**Found by** a model-run test of the operator's tools.

**Symptom.** After `ALTER SYSTEM SET default_transaction_read_only = on` on the source, the imported database refused
inserts, and had the source's `work_mem` instead of that of `--set`.

**Cause.** The copy omits `postgresql.auto.conf`, but the source's shim logs the whole file at each change, and the import
appends that WAL unchanged.

**Fix.** A server of a database that is not published yet gets a file with only `allow_alter_system = on`. The cutover then
runs `ALTER SYSTEM RESET ALL`, which logs an empty one.

**Cost.** None. A database that was imported earlier keeps such settings until `ALTER SYSTEM RESET ALL`.

**Tests.** `import_omits_alter_system_of_branchline_source`.
