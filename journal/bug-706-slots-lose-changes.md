# 706: A slot lost changes in three ways

**Found by** a model-run test of the operator's tools. Two of the three were known limits.

|Symptom|Cause|Fix|
|---|---|---|
|After a failover, a logical slot failed with 55000 for good|The slot was newer than the standby, which had started with a pending `wal_level=replica` and then wrote such WAL|A standby refuses a logical slot unless it has `wal_level=logical`, so its promotion fails and an ordinary start raises the setting. PostgreSQL already refuses too many slots. A swap's replacement takes the same path|
|After a swap, a new physical slot's WAL was gone|The slot starts at the last checkpoint, which was older than the retention|`pg_create_physical_replication_slot` takes a checkpoint before it reserves WAL|
|A consumer failed until the next swap|Nothing checked a local segment|When a consumer opens a segment, the agent decodes its committed records. After an error it overwrites the local pages with the log's|

Pinning every server's last checkpoint was rejected: cleanup would then keep WAL beyond a short retention in every database.
Reading every finished segment from the log was rejected because consumers would depend on the object store.

`CREATE_REPLICATION_SLOT ... RESERVE_WAL` has no hook before its reservation, and its file operations hold locks that a checkpoint
needs. It does log the command first, so every WAL sender now has `log_replication_commands` on, and the log hook takes the
checkpoint. A superuser who turns that off in the session gets none.

**Cost.** Such a failover or swap becomes a cold start. Reserving WAL costs a checkpoint, and replication commands are logged. Each segment is decoded at most once a
second while consumers open it. None was measured.

**Tests.** `failover_raises_wal_level_for_a_slot_newer_than_the_standby`, `new_physical_slot_keeps_its_wal_with_a_short_retention`,
`slot_from_replication_command_keeps_its_wal_with_a_short_retention` and `slot_is_readable_with_a_corrupt_local_wal_segment`.
