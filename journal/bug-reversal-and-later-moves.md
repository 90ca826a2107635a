# A reversal misread rows that moved between partitions

**Found by** a model-run test of `revert`.

|Symptom|Cause|Fix|Test|
|---|---|---|---|
|`--merge` wrote an unrelated new row|A move was paired with its transaction's next insertion, but an unlogged partition logs none|A move never pairs with its own partition, and beside an unlogged or foreign partition it is a conflict|`merge_does_not_write_unrelated_row_after_move_without_wal`|
|An existing row was "deleted since"|Only the partitions of the mistake's last commit were known|The branch's current partitions are added. A move without a known target has its own reason|`row_that_moved_to_new_partition_is_not_reported_as_deleted`|
|An update that waited for a reversal changed no row|Replaced keys were found by the root's primary key, which only the partitions had|Each version uses its own partition's key|`update_during_reversal_finds_restored_key_of_partition`|

**Cost.** For a partitioned table, a dry run reads the catalogs of the branch's own server.
