# Truncations made a page server's memory grow quadratically

**Found by** a model-run test of resource limits.

**Symptom.** After 2,500 truncations of a table of 5 MB, a page server with 128 shards had over 500 MB, against 107 MB
without them.

**Cause.** The index of range deletions copied each LSN into every fragment of the key space that it covered.

**Fix.** Each deletion is one node of 12 bytes in an interval tree. The trees are sorted arrays, and an insertion rebuilds
the smallest ones as one. A node also knows its subtree's greatest LSN, so a read at the head skips most earlier truncations.
The stored format is unchanged.

**Cost.** A read in the middle of a run can visit every deletion of its key. Directories still stay outside the memory cache,
at about 60 bytes for each retained deletion in each shard.

**Tests.** `vacuum_truncations_keep_page_server_memory_bounded`, and `searches_match_a_scan_and_each_deletion_has_one_node`
in the page store.
