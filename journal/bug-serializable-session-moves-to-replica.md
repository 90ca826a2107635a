# A serializable session moved to a replica

**Found by** a model-run test of the replicas.

**Symptom.** When an endpoint got its first replica, its sessions with `default_transaction_isolation = serializable` failed every transaction with 0A000.

**Cause.** Balancing moved them, and a hot standby has no `SERIALIZABLE`.

**Fix.** A gateway leaves such a session on the primary. Running it as `REPEATABLE READ` would allow read-only anomalies. A replica that refused
the session's state would also end those that move between replicas, and name another level in each transaction.

**Cost.** These sessions load the primary until they reconnect. A new login still goes to a replica, and gets the documented error.

**Tests.** `serializable_sessions_survive_the_first_replica`.
