# Recovery from the WAL of `pg_receivewal` silently ended at a skipped timeline number

**Found by** model-run tests of the [fix that gives a branch its own timeline](bug-stock-replica-mixes-branches.md), which added the bug at each move of
`writes`. With `archive_mode`, a swap had it before.

**Symptom.** Stock recovery promoted without an error, and lacked every commit after the move or the swap.

**Cause.** `pg_receivewal` fetches the history file of each timeline that it streams. Recovery probes consecutive numbers, and stops at a missing file.

**Fix.** At a timeline's end, the WAL sender names the next number, also if that was skipped. A skipped one is an empty copy that names the next, so the consumer
fetches every file. The shim does that by replacing the history that `START_REPLICATION` reads. Only a connection that has asked for the timeline before
the gap gets a skipped number, because any other consumer on that number has another branch's WAL.

|Rejected by analysis|Reason|
|---|---|
|Consecutive numbers along the branches of `writes`|A branch's number is in its checkpoint records from its first start, long before `writes` arrives|
|Name the skipped numbers in the local history file|Each would cost the consumer a padded segment file: up to 6 GB for one move|
|End a skipped timeline without a copy, as PostgreSQL does|Clients of 18.6 take that for a failed command|
|Wait for the client's `CopyDone`|A silent client would hold its slot without `wal_sender_timeout`|
|Refuse to stream across a gap|It ends a backup that can continue|

**Cost.** Two round trips and one small file for each skipped number: up to 382 after a move. A directory that already has a gap keeps it.

**Tests.** `recovery_from_wal_of_pg_receivewal_continues_after_move_of_writes`, `recovery_from_wal_of_pg_receivewal_continues_after_swap_with_archive_mode` and
`pg_receivewal_fetches_every_skipped_history_file_after_disconnection`.
