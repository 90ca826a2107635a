# A lost layer with catalog pages fails logins and reads of intact tables

**Found by** an audit of changed tests. The case had been changed to keep catalog pages out of the lost layer. **This is open.**

**Symptom.** A layer that neither WAL nor a bucket version can restore has one `GRANT`. A new login then waits until its timeout, whichever table it wants.

**Cause.** The layer has the only copy of that change of `pg_class`, and an earlier version of the page would be a wrong answer.

**Not tried.** Catalog pages could get second copies like the ingest state. The page store does not know which files are catalogs once they are rewritten,
and `pg_largeobject` can have any size.

**Reproduction.** Three attempts passed, with catalog changes in a layer that had hardly anything else. Probably those shared the block of the ingest state, which has a
second copy. With 2,000 rows between them in key order, the case fails.

**Test.** `lost_layer_with_catalog_pages_fails_no_read_of_an_unchanged_table`, an expected failure.
