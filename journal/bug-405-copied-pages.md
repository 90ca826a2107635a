# 405: A copied database lost the contents of BRIN range maps and visibility maps

**Found by** model-run tests of PostgreSQL's semantics and of page contents. In a database from `CREATE DATABASE ... TEMPLATE`,
a BRIN scan found 0 of 100 updated rows, and a stock replica kept all-frozen bits on a page with a locked row.

**Cause.** PostgreSQL 18.6 logs each copied page as a standard one, so the image omits the bytes between `pd_lower` and
`pd_upper`. A page without line pointers can keep its contents there. Stock PostgreSQL writes the real page at the next
checkpoint, and Branchline keeps only the image.

**Fix.** While a database is being created, a marker file names it. Any process that writes one of its pages logs a full image
if the page has no line pointers and its free space is not zero. That covers every access method, and GIN pages from before
9.4, without a list of page types. Before the commit, the creating backend writes the database's remaining buffers.

|Rejected option|Reason|
|---|---|
|Force `STRATEGY file_copy`|Two checkpoints, and the branch's ingest then waits for the object store|
|Read the copy again after the statement|A page that has left the caches comes back from storage, without its contents|

**Cost.** The statement writes its buffers itself, and these pages are logged twice. Not measured. An index that an earlier
release copied stays damaged, so the changelog has an upgrade step.

**Tests.** `brin_index_of_copied_database_finds_updated_rows` and `replica_of_copied_database_has_no_stale_frozen_bits`.
