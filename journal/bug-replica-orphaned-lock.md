# A replica kept the lock of a crashed transaction

**Found by** a model-run test of the replicas.

**Symptom.** After a crash of the primary during `ALTER TABLE`, every read of that table hung on the replica while an older prepared transaction existed.

**Cause.** A crashed transaction has no abort record, and replay releases only the locks below the oldest running XID.

**Fix.** After the record at which another server continues the log, the startup process releases the locks of all XIDs that belong to no prepared
transaction. Restarting the replica would have ended its sessions.

**Failed attempt.** The first fix read `pg_subtrans` for XIDs that had no record yet, where a standby has not extended it. A model-run test
crashed every replica's replay in that way. The fix now extends it first, as the next XID's record would.

**Cost.** One lookup for each XID since the oldest prepared transaction, at each restart, swap or failover. Without one, nothing.

**Tests.** `replica_releases_lock_of_crashed_transaction`, `replica_keeps_only_prepared_locks_after_failover`,
`replica_survives_crash_with_prepared_transaction_and_unlogged_xids`.
