# A database name that is not UTF-8 stopped an import

**Found by** a model-run test of faults from public reports.

**Symptom.** The import of a LATIN1 source failed with `database "dépôt" does not exist`.

**Cause.** The listing converted names to UTF-8, and PostgreSQL does not convert a login's database name back.

**Fix.** The listing returns the stored bytes. The libraries of a database whose name is not UTF-8 are read from its files,
after a checkpoint.

**Cost.** One `CHECKPOINT` on the source for each such database.

**Tests.** `import_accepts_database_whose_name_is_not_utf8`.
