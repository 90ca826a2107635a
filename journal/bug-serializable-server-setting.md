# A serializable server setting kept no session on the primary

**Found by** a reading of the fix for [serializable sessions](bug-serializable-session-moves-to-replica.md).

**Symptom.** After `database update --set default_transaction_isolation=serializable`, sessions moved to their endpoint's first replica, and failed there with 0A000.

**Cause.** A session's reported state lacks the server's own settings. A local gateway cannot read any setting, so a model-run test of it
found the same failure with `SET` and `ALTER ROLE`.

**Fix.** The restoration of a session that leaves a primary for a replica ends with `SHOW default_transaction_isolation`. With `serializable`, the gateway
closes that backend and keeps the session on the primary. A report by the primary's backend was rejected, because an idle one has not yet read a changed setting.

**Cost.** One unused login on a replica for each such session, and another when its settings or its primary have changed, at most every 10 s.
The first version never checked again, so a model-run test found sessions on the primary long after a reset.

**Tests.** `serializable_database_setting_keeps_sessions_on_the_primary`, `serializable_sessions_of_local_gateway_survive_the_first_replica`.
