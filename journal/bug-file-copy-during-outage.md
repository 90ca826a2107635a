# A file copy stopped the ingest during an object-store outage

**Found by** an audit of changed tests. The case had been changed to avoid the stall.

**Symptom.** After a file copy that overlapped an outage, each cache miss that needed later WAL hung until the outage ended.

**Cause.** The copy was a bulk load, which uploads temporary runs, merges them and waits for its manifest.

**Fix.** The copy's keys ascend, so it is written as one run, which goes to the spool like a flush. The statement has
[read the source from the page servers](bug-file-copy-of-lost-layer.md) before its record, so it waits itself if they do not cache it.

**Cost.** None is known. Ingest still waits if the spool is full, or if the source has left the page server's caches when the outage begins.

**Test.** `cached_reads_continue_after_file_copy_during_outage`. The case for the WAL rate limit now turns the spool off to stop the ingest.
