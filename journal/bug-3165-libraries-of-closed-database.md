# 3165: An import did not check the libraries of a database that allows no connections

**Found by** reading, in a model-run test of imports. The import succeeded. Once the database was opened or copied, a call of such a function
failed with PostgreSQL's error, until the library was installed. No data was affected.

**Cause.** The libraries are in each database's `pg_proc`, and a stock source admits nobody to such a database.

**Fix.** The agent reads that catalog's file with `pg_read_binary_file`, and asks `pg_xact_status` which rows are live. A row that may be dead
is skipped, because the user could not cure its refusal. The database's locales are checked too. The `template0` of `initdb` is not read.

|Rejected|Reason|
|---|---|
|Refuse a source with a closed database|Templates are commonly closed, and almost never need another library|
|Open the database for the check|An import changes nothing on its source, and a session there makes `CREATE DATABASE` wait|
|Check on the imported server|That is after the import has stopped following, so a harmless lack would prolong the cutover's outage|

**Limit.** The file lacks changes since the last checkpoint, which a session from before the closing can still make.

**Cost.** The start and the cutover each read about 1 MB for each closed database. If it was closed since the last checkpoint, they first run
`CHECKPOINT` on the source, and wait up to 15 s for it.

**Tests.** `import_refuses_missing_library_of_closed_database` and `import_ignores_dead_function_rows_of_closed_database`.
