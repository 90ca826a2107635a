# 4164: An interrupted start loses the unlogged rows of a clean stop (open)

**Found by** a model-run audit of the fix of bug 503. None of 1,000 unlogged rows remained if, during PostgreSQL's start, the host paused until
a failover, or the agent was stopped while the page servers paused for 25 s.

**Cause.** A start's first WAL record voids the saved snapshot, and only an error of `start_postgres` appends it again. A paused host appends
nothing, and a stopping agent drops the start after `CANCELLED_START_TIMEOUT`.

These fixes were rejected by reading, and not implemented:

|Rejected|Reason|
|---|---|
|Turn the timeout into an error of `start_postgres`|The start can also stall in `prepare_for_clients`, when PostgreSQL accepts connections and the snapshot's deletion is scheduled|
|Wait for the start without a timeout|A start that hangs would block `swap --force`|
|Keep the snapshot valid until the first client|It alone covers a lost host, but changes the meaning of stored WAL|

**Tests.** `agent_stop_during_stalled_start_keeps_unlogged_rows` and `host_pause_during_start_keeps_unlogged_rows` are expected to fail.
