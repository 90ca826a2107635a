# 3043: A refused history file made every base backup hang

**Found by** a model-run random test of archiving. After `metadata restore`, segments were archived, but `pg_backup_stop` never returned.

**Cause.** It waits for its `.backup` file, which the archiver received only when the schedule had no file. A refused history file of a
lost timeline is retried whenever nothing else is pending, so the schedule always had one. A permanent backlog had the same effect.

**Fix.** A new `.backup` file goes first. If the command refuses it, it goes first again only after 20 s, because each refusal costs the
segments 2 s.

**Tests.** `base_backup_ends_beside_refused_history_file_of_lost_timeline` and `base_backup_ends_while_archiver_is_never_idle`.
