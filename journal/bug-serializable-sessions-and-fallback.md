# Serializable sessions took every fallback connection, and reached a replica after a move

**Found by** a model-run test of the fix that keeps such sessions on the primary.

**Symptom.** Beside eight idle serializable sessions, a read got no server while the only replica lagged. After its endpoint had moved away
and back, such a session was on a replica, where each statement failed with 0A000.

**Cause.** The first fix pinned the session. A pin never ends a turn on the primary, and lasts only as long as the backend.

**Fix.** A flag of the session assigns it to its endpoint's primary, outside the count of fallback connections. We first let such sessions
take turns with the others. The read then still got no server in 8 s, and we did not find why.

**Cost.** `max_fallback_connections` does not limit such sessions. They can only be opened while the primary serves their endpoint.

**Tests.** `idle_serializable_sessions_leave_fallback_to_others`, `idle_serializable_session_survives_endpoint_move`.
