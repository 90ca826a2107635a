# An import lost a change of a page whose wrong LSN the source's WAL had passed

**Found by** the review of the check of page LSNs, which compares them with the WAL only after the read.

**Symptom.** A row that the source deleted during the copy was present after the cutover.

**Cause.** The source logs no image of a page whose LSN is above its checkpoint. The copy read the old page from its disk, and redo skipped the deletion.

**Fix.** The follower keeps a bitmap of the pages that have had an image since the start, and fails the import at a change of any other.

|Rejected|Reason|
|---|---|
|Lower the LSN of each newer page|A page that the source has changed and written without an image would get those changes twice|
|Read each newer page again after a checkpoint|It doubles the reads of a busy source, and forces checkpoints on it|

**Limits.** The bitmap was in memory, and omitted hash indexes and sources with `full_page_writes=off`, until [a later fix](bug-import-image-check-had-gaps.md).

**Cost.** 128 bytes for each 8 MB of relations with a change during the copy.

**Test.** `import_keeps_change_of_page_whose_wrong_lsn_the_wal_passes`.
