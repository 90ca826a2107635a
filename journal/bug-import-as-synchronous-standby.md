# The source counted an import as a synchronous standby

**Found by** a model-run test of faults from public reports.

**Symptom.** With `*` in `synchronous_standby_names`, the source acknowledged commits that its real standby lacked.

**Cause.** The follower reported its position as written, flushed and applied.

**Fix.** It reports only a write position. PostgreSQL never selects a standby without a flush position, and a shutdown then
waits for the write position. The slot no longer advances by itself, so every 30 s or 256 MB the follower ends the stream,
calls `pg_replication_slot_advance` on the same connection, and streams again. It first probes the source, because one that
is writing its shutdown checkpoint starts no new stream. One flush position at a connection's start moves the new slot back
to the log's end, and is sent only if the setting cannot match the import.

We rejected refusing such a source, because failover tools set `*` at any time, and do so just when no standby is left. We
rejected holding the slot in a second session, which a fast shutdown ends before its checkpoint deletes WAL, and which blocks
a smart shutdown.

**Cost.** The source keeps up to 30 s or 256 MB more WAL, and sees one probe for each advance. `pg_stat_replication` has only
`write_lsn` for the import. A shutdown that begins between a probe and the new stream makes the cutover need a running
source.

**Tests.** `import_does_not_confirm_remote_apply_for_standby_of_source`, `import_stays_asynchronous_and_advances_its_slot`.
