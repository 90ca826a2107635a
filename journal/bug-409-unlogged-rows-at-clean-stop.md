# A clean stop lost unlogged rows

**Found by** model-run tests of SQL semantics and of operators' tools. Beside a stalled logical consumer, a stop gave up after 20 s
and counted as a crash. And when the object store lacked the saved relations for 12 s, the start discarded them.

**Cause.** A fast shutdown waits for WAL senders and the archiver, and the agent waited only for the postmaster's exit. Three
downloads, one second apart, made a missing object count as lost.

**Fix.** After 5 s the agent terminates the WAL senders. After 10 s it ends the other processes if the control file shows the
shutdown checkpoint, which alone decides whether the relations are whole. It waits up to 10 minutes for a checkpoint that has begun.
A start waits 5 minutes for a missing object. Waiting without a limit would let one lost object stop a branch for good.
A first attempt with 20 s failed its test, because `cluster stop-node` kills a node at that time. The systemd unit now allows a
stop 15 minutes instead of the default 90 s.

**Cost.** A branch whose saved relations really are lost starts 5 minutes later. An object that returns after that is too late.

**Tests.** The cases `clean_stop_keeps_unlogged_rows_with_stalled_consumer`, `clean_stop_keeps_unlogged_rows_with_slow_archive_command`
and `unlogged_rows_survive_temporary_not_found_answers`.
