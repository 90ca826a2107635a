# An interrupted start emptied cleanly saved unlogged tables

**Found by** a model-run audit of the tests: two cases had been changed to accept the loss with a warning.

**Symptom.** After a clean stop, the host paused during the next start until a failover, or the start stalled for 20 s while its agent
stopped. The following start emptied every unlogged table, although no server had ever changed them.

**Cause.** The saved copy applied only if its record was the log's last, and a start appends a checkpoint.

**Fix.** A start logs the copy's record again, with the log's commit time. The copy applies for as long as that time is unchanged, and the
WAL after the record has no XID, transaction record or heap record. The time barrier that precedes the first client ends that, and only then are the
objects deleted. A replica is not promoted meanwhile. This replaces the second record after a failed start, which ignored a background worker's commit.

|Option|Judgment|
|---|---|
|Compare only the commit time|Autovacuum can advance `relfrozenxid` without a commit, past the XIDs in the saved pages|
|Read only the WAL|Every failover of a quiet branch would read the archive, and wait for the object store|
|Both|Chosen|

**Cost.** One more record at such a start, and a read of at most 64 MB of WAL after an interrupted one. A time floor from between the two
starts needed [another fix](bug-time-target-empties-unlogged-tables.md). 0.2.0 ignores the new field.

**Tests.** `host_pause_during_start_keeps_unlogged_rows` and `agent_stop_during_stalled_start_keeps_unlogged_rows` require the rows again.
`pre_auth_delay` makes their signals arrive during the start, in place of five attempts.
