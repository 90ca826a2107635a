# Rewrite mappings and shared memory files have no checksums

**Found by** a model-run test of the compute; see [the fix for other files](bug-unchecked-temporary-files.md). Both are open.

|Damage|Symptom|Case|
|---|---|---|
|Zeros in a file of `pg_logical/mappings`|A slot's consumer gets a row with a column's earlier name|`corrupt_rewrite_mapping_sends_no_wrong_change`|
|One bit in a file of `pg_dynshmem`|A parallel query returns a changed row|`corrupt_shared_memory_file_gives_no_wrong_row`|

No fix was built, because neither is small:

- Backends, WAL replay and the agent all write mappings, and the log has their contents without a checksum of the file. All three would need the checksums of temporary files.
- PostgreSQL maps `pg_dynshmem`, so no read passes the shim. The segments must leave the disk. In `/dev/shm` they would outlast a crash, and be visible to other servers.
