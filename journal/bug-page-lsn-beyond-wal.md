# Commits were lost on imported pages whose LSN was beyond the WAL

**Found by** a model-run test of faults that users have reported for similar products. After the import of a source that had run
`pg_resetwal`, a `DELETE` and an `INSERT` committed, and were gone after a swap. A page with a damaged LSN also skipped its checksum.

**Cause.** The copy assumed that the WAL has an image of every page with an LSN after its start, and verified none of them. Redo
skips each record that is older than the page.

**Fix.** The copy verifies every page's checksum; its rereads already cover torn reads. After a chunk with a newer page it asks for
the source's WAL position, and fails if the page is beyond it. That needs no field in the checkpoint of a resumed copy.
For earlier imports, a primary refuses to read such a page. A replica still reads it, so the table can be dumped.

Logging an image at the first read would repair the page, and was not built. A base backup reads outside shared buffers, and its
image could overwrite a concurrent change. It would also hide the commits that the page has already lost.

**Limit.** Without data checksums, or with a valid one, the copy misses a page whose wrong LSN the source's WAL passes before the page is read.

**Cost.** One query for each chunk with a page that changed during the copy.

**Tests.** `commit_survives_on_imported_page_whose_lsn_is_beyond_the_wal`, `import_detects_wrong_checksum_in_page_with_damaged_lsn`.
