# A client could end or pause a replica's replay

**Found by** a model-run check of client histories.

**Symptom.** `SELECT pg_promote()` on a read-only endpoint succeeded, and the replica was lost with all its sessions.

**Cause.** The function is meant for a standby, so no check of a read-only endpoint covered it. Neither did one cover `pg_wal_replay_pause`, which delays every read.

**Fix.** A replica refuses both with 0A000. Its agent uses neither.

**Cost.** None.

**Tests.** `client_cannot_end_or_pause_replay`.
