# A changed bit in a temporary file committed a wrong row

**Found by** a model-run test of the compute. One flipped bit in a sort's file committed a wrong name, in a decoding spill file it
reached the slot's consumer, and in `pg_internal.init` it removed a catalog column.

**Cause.** Only files that PostgreSQL accesses in whole pages had checksums.

**Fix.** Temporary and spill files have one for each block (`compute-shared/src/local_files/byte_files.rs`). The checksum is
linear, so logical decoding's small appends read nothing back. `pg_internal.init` gets one at its rename, and counts as missing if
it differs. `pg_dynshmem` and `pg_logical/mappings` were [fixed later](bug-unchecked-mappings-and-shared-memory.md).

**Cost.** A checksum for each transfer, and a read of the whole block for each small read. Each login reads the two cache files
twice. Not benchmarked.

**Tests.** `corrupt_temporary_file_commits_no_wrong_row`, `corrupt_decoding_spill_file_sends_no_wrong_change`,
`corrupt_relation_cache_file_gives_no_wrong_answer`, `byte_file_matches_model_and_detects_each_changed_byte`.
