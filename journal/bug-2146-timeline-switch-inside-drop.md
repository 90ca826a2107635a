# 2146 and 2151: With `archive_mode`, a restore to before a `DROP DATABASE` had an invalid database

**Found by** a model-run test of archiving. The restore exited with 0, and every login failed. A move of `writes` read the same state
for its sequences, found none, and issued committed IDs again (2151). The fix of bug 411 caused both. Our own review of that fix had
missed them, because it considered only real promotions.

**Cause.** With an archiver, a branch's first start writes `END_OF_RECOVERY` to begin a timeline. Ingest took that for a promotion, and
made the drop final before the start's checkpoint could undo it.

**Fix.** A promoted standby logs a `NOOP` record of its own, which goes to every shard, and only that ends an unfinished drop. Since
bug 1863, an invalid database in such a read is an error too.

|Rejected option|Reason|
|---|---|
|Mark the agent's record instead|cb91853 wrote it unmarked, so ingesting that WAL again would remove a restored database|
|Decide at the record after `END_OF_RECOVERY`|Each shard receives a different next record|

**Cost.** One small record for each promotion. A crash before it is durable undoes the drop, which is safe because nothing later is durable
either. A branch that the faulty build made stays invalid; restore again.

**Tests.** `restore_before_drop_database_has_database_with_archive_mode`, `sequence_continues_after_drop_database_with_archive_mode`, and
`database_stays_invalid_after_promotion_inside_its_drop` for the real promotion.
