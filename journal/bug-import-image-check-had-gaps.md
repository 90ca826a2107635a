# An import missed a wrong page LSN after a restart, without `full_page_writes`, or in a hash index

**Found by** the review of [the check of page images](bug-import-skips-change-below-wrong-lsn.md), and then reproduced in all three ways.

**Symptom.** The cutover succeeded. A deleted row was present, or a hash index lacked an entry.

**Cause.** The follower ran the check. Its bitmap ended with the agent, it could not know when the backup mode stopped forcing images, and it exempted every record of a hash index.

**Fix.** The copy notes the source's WAL position after its last read, which is still in the backup mode. Before it counts as complete, it checks the log up to there.
Of a hash index, only the block that three kinds of record merely lock is exempt.

**Limit.** Without checksums or `wal_log_hints`, the record that marks a heap page all-visible has no image, so it stays exempt. [Another fix](bug-import-skips-all-visible-change.md) covers it.

**Cost.** The WAL of the copy's duration is read once more, and the failure comes at the copy's end.

**Tests.** `import_keeps_change_of_page_with_wrong_lsn_after_agent_restart`, `import_keeps_change_of_page_with_wrong_lsn_without_full_page_writes`,
`import_keeps_change_of_hash_index_page_with_wrong_lsn`, and against a false alarm `import_accepts_hash_index_cleanup_without_page_images`.
