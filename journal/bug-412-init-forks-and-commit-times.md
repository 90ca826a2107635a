# 412: The next server lacked an init fork's page, an invalid index's file and origins' commit times

**Found by** a model-run test of PostgreSQL's semantics. Stock PostgreSQL keeps all three in its data directory, outside the WAL.

|Symptom|Cause|Fix|
|---|---|---|
|After a crash, each `INSERT` into an unlogged table with a `bloom` index failed|Generic WAL logs nothing for an unlogged relation, not even its init fork|Before a commit, the shim logs each page without an LSN in the init forks that the transaction has extended. Until then the page is kept on local disk|
|After a swap, copying a database failed with 58P01|A failed `CREATE INDEX CONCURRENTLY` on an unlogged table leaves a main fork and no init fork, so nothing names the file|The commit that creates such an index logs an empty init fork, from which the next server creates the file|
|After a swap, `pg_xact_commit_timestamp` was null|The primary replaces an origin's missing time after it has logged the commit|Ingest replaces it in the same way|

The init fork is logged and not created locally, because PostgreSQL would then skip building it. Logging the main fork instead
would mark the index as logged.

The first fix tracked init forks only in a transaction with an XID. The comparison of written pages with storage's versions
(`written_pages.rs`) showed that it missed `CREATE INDEX CONCURRENTLY`. Under the regression and isolation suites, that comparison
found no other difference than the free-space hints in SP-GiST's metapage, which PostgreSQL verifies before it uses them.

**Cost.** One more catalog look-up for each file that a transaction creates. Not measured. `REINDEX` repairs an index that an
earlier release created.

**Tests.** `unlogged_bloom_index_is_usable_after_crash`, `database_with_invalid_unlogged_index_can_be_copied_after_swap` and
`commit_timestamp_with_origin_survives_swap`.
