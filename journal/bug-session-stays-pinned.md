# A session stayed on the primary after its cursor was closed

**Found by** a model-run test of the clients.

**Symptom.** A session that held a cursor, or was serializable, at the first replica's start stayed on the primary after that state had ended.

**Cause.** A session updates its pin only when it is signalled, and the balancer never signals a pinned one.

**Fix.** A pinned session signals itself when a report changes its blocking reason, its registrations or its settings.

**Test.** `sessions_leave_the_primary_once_they_can_move`.
