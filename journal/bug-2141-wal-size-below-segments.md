# An imported database never started again after a low `min_wal_size`

**Found by** a model-run test of the operator's tools. With the source's 16 MB segments, `ALTER SYSTEM SET min_wal_size = '16MB'` or
the same `--set` succeeded. After the next crash the branch did not start, and restores failed.

**Cause.** The trial server, which validates `--set` and finds the fatal values of `ALTER SYSTEM`, always had 1 MB segments.

**Fix.** It has the database's segment size. An import validates its settings after it has learnt that size, and a cutover validates
all of the database's settings, not only the added ones.

**Cost.** A trial writes one segment of the source's size. Not measured. A test that used this bug to make a cutover fail now fails
the rebuild of an index instead.

**Tests.** The cases `imported_database_restarts_after_alter_system_lowers_wal_size` and
`imported_database_refuses_wal_size_that_prevents_start`.
