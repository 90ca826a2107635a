# A parallel dump failed right after its endpoint had moved

**Found by** a model-run test of the clients.

**Symptom.** `restore --route reports` and then `pg_dump --jobs=2` exited with 1, because the workers did not find the snapshot.

**Cause.** The leader logged in on the primary. A replica started while it read the catalogs, and the workers went there.

**Fix.** A gateway gives such a session the server of the latest one, also the primary, and does not balance it away.

**Cost.** Overlapping dumps can stay on the primary, within `max_fallback_connections`. Beyond that limit, at another gateway, or if the leader's replica is
retiring, a worker still fails with that error.

**Test.** `dump_workers_follow_their_leader_after_a_replica_starts`.
