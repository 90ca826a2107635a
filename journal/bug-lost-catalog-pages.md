# A lost layer with catalog pages fails logins and reads of intact tables

**Found by** an audit of changed tests. The case had been changed to keep catalog pages out of the lost layer. **This is open.**

**Symptom.** A layer that neither WAL nor a bucket version can restore has one `GRANT`. A new login then waits until its timeout, whichever table it wants.

**Cause.** The layer has the only copy of that change of `pg_class`, and an earlier version of the page would be a wrong answer.

**No read can fix it.** Take two histories that differ only in the lost layer's contents. In one, the page's change is a `GRANT`. In the other, it
revokes the privilege to read the intact table, or renames that table. The surviving indexes show the same key and LSN range in both, but the
correct answers differ. So any answer without the page is wrong in one of them, and the error is the only correct result.

**Only another copy can.** A versioned bucket, the WAL and a secondary's disk cache are such copies, and the repair uses all three. The case removes or lacks each.
A fourth, beside the ingest state's copies, is possible but was not built:

- The page store cannot tell which files are catalogs. After `VACUUM FULL` or `REINDEX`, only the contents of `pg_class` and the relation maps say so. Copying
  the file numbers below 16384 would pass this case and leave the bug.
- The copies have each key's last block, up to 256 MB for an index copy. Catalog pages sort before the ingest state, so `pg_largeobject` could displace it.
- A merge must rewrite every layer that has a copied key, and cannot reuse it.

**Reproduction.** Three attempts passed, with catalog changes in a layer that had hardly anything else. Probably those shared the block of the ingest state, which has a
second copy. With 2,000 rows between them in key order, the case fails.

**Test.** `lost_layer_with_catalog_pages_fails_no_read_of_an_unchanged_table`, an expected failure.
