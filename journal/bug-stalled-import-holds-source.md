# A stalled import kept the source's WAL and blocked its shutdown

**Found by** a model-run test of faults from public reports.

**Symptom.** With two log servers paused, the slot kept all 153 MB of new WAL, and a fast shutdown had not finished after 70
s.

**Cause.** The follower kept sending status updates while its durable LSN stood still, so the source never timed out.

**Fix.** The follower closes its connection after 30 s without progress of the log, also while it opens the log, and always
before it waits for the log to close.

**Cost.** Such an outage now needs `wal_keep_size` on the source, like any other interruption.

**Tests.** `source_restarts_while_its_import_has_no_log_quorum`, `source_keeps_no_wal_for_import_without_log_quorum`.
