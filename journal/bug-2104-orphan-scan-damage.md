# 2104: After a split, damage that the orphan scan found was never repaired

**Found by** a model-run test of the fix in bug-408-unrepaired-damage.md. Run directories were corrupted in the bucket while
their owners had them cached. Every `gc` failed with a checksum mismatch, and nothing was rebuilt.

**Cause.** To delete a retired shard's objects, each shard reads the other shards' run directories from the object store. Only
the owner can repair one, but it was not told, and its own scan used the cached copy.

**Fix.** A scan that lists objects of a retired shard first reads its own directories from the object store, and reports damage.
All shards list the same retired objects, so the owner finds whatever fails another's scan, without a message between them.

That alone repaired only one shard of each page server per `gc`, because the first error cancelled the other scans. They now finish.

**Cost.** One more small read for each run in each scan, while objects from before a split remain.

**Test.** `run_directory_that_fails_orphan_scan_is_rebuilt`.
