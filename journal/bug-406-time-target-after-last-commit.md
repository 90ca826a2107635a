# A time target omitted what followed the last commit

**Found by** five model-run tests, of page storage, incidents, operators' tools, the log and SQL semantics. On a quiet database, a
restore lacked a `PREPARE TRANSACTION` or an `ALTER SYSTEM` that was acknowledged seconds before its target, and forked before the
end of a finished base backup, which stock recovery then refused.

**Cause.** A time resolves to the end of the last commit or abort at or before it. These changes have no commit record.

**Fix.** The shim follows each of them with a time barrier, the restore point that the log already counts, and flushes it before
the reply. A base backup is recognized by its listing of `pg_wal` after its last record. The removal of the old directory after
`ALTER DATABASE SET TABLESPACE` needs no barrier, because storage now applies it at the commit (bug 413).

|Option|Verdict|
|---|---|
|Resolve to just before the first later commit, as stock recovery does|Rejected. The branch would have a `PREPARE TRANSACTION`, an `ALTER SYSTEM` or a `setval` from after its target|
|Count the stamp in a prepare record|Rejected. It changes the commit times of stored WAL, so the same time could give other transactions after the upgrade|
|An abort record without an XID, which stock recovery counts too|Rejected. Its replay fails an assertion of PostgreSQL|

WAL from before this release has no such barriers, and resolves as it did.

**Cost.** One more round trip to the log for each of these statements; not measured. A commit that is stamped before a barrier and
logged after it gets the barrier's time, so stock recovery can select it at a slightly earlier target. A prepare's barrier is
stamped before its first round trip, which makes that rare.

**Tests.** The cases `time_target_keeps_prepared_transaction`, `time_target_keeps_alter_system`,
`base_backup_stays_usable_after_a_restore_to_a_later_time` and five like them, `moved_database_can_move_back_after_restore`, and
`time_target_omits_later_prepare_and_alter_system` for the other direction.
