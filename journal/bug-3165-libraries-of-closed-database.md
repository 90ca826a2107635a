# 3165: An import does not check the libraries of a database that allows no connections

**Found by** reading, in a model-run test of imports. The import succeeds. Once the database is opened or copied, a call of such a function
fails with PostgreSQL's error, until the library is installed. No data is affected.

**Cause.** The libraries are in each database's `pg_proc`, and a stock source admits nobody to such a database.

**Not fixed.** None of these was built:

|Option|Reason|
|---|---|
|Refuse a source with a closed database|Templates are commonly closed, and almost never need another library|
|Open the database for the check|An import changes nothing on its source, and a session there makes `CREATE DATABASE` wait|
|Search its `pg_proc` with `pg_read_binary_file`|The file has dead rows, which would cause refusals that the user cannot cure|
|Check on the imported server|That is after the import has stopped following, so a harmless lack would prolong the cutover's outage|

**Test.** `import_refuses_missing_library_of_closed_database`, which is expected to fail.
