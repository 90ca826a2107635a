# Rewrite mappings and shared memory files had no checksums

**Found by** a model-run test of the compute; see [the fix for other files](bug-unchecked-temporary-files.md).

## Dynamic shared memory

**Symptom.** After one bit had changed in a file of `pg_dynshmem`, a parallel query returned a changed row.

**Cause.** The segments were mapped disk files, so that they would go with the directory after a crash. No read of them passes the shim.

**Fix.** They are ranges of one sparse `memfd`, which every process inherits from the postmaster. These options were not built:

|Option|Why not|
|---|---|
|`/dev/shm`|Segments outlast a killed agent, and servers of one user can open each other's|
|System V segments that are marked for removal|A pinned segment must exist without a user, and a host has only 4,096|
|One `memfd` for each segment|Some process must keep it open after its creator has exited|
|A private `tmpfs`|The agent need not be root|

**Cost.** As with PostgreSQL's default, the kernel can no longer write a parallel hash table back to disk under memory pressure.
A model-run test showed that any file size limit rejects the sparse file, so an agent refuses to start under one (`agent_refuses_file_size_limit`).

**Tests.** `corrupt_shared_memory_file_gives_no_wrong_row`, `parallel_queries_release_their_shared_memory`. The cases that damage every kind of file
fail if `pg_dynshmem` has one.

## Rewrite mappings

**Symptom.** After a file of `pg_logical/mappings` had been overwritten with zeros, a slot's consumer got a row with a column's earlier name.

**Cause.** PostgreSQL has no checksum for these files, and finds them by listing their directory, so it does not notice a missing one either.

**Fix.** They have the block checksums of temporary files, and shared memory has their number. Decoding verifies both, and a rewrite verifies a file
before it logs it. Three writers looked like the obstacle, but replay writes only what the agent stages from the log, so it needs no tracking.
A base backup verifies nothing: it can read a file that is being written, and it has no slots.

Damage fails the decoding with 58030. A restart would repair it too, but would empty the unlogged tables, so the operator swaps the server.

**Cost.** Decoding lists the directory twice, and reads a block for each entry of a mapping. In a model-run test, decoding 600 DDL transactions behind a catalog rewrite took 2.5 s of CPU instead of 1.2 s.

**Tests.** `corrupt_rewrite_mapping_sends_no_wrong_change`, `damaged_rewrite_mappings_are_refused_until_the_next_server`.
