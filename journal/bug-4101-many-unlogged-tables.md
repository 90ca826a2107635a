# 4101: A swap with 20,000 unlogged tables fails and empties them (open)

**Found by** a model-run test of swaps, without a fault. Each table had a primary key and a TOAST table. In a debug build on a loaded machine, the
promotion took 2.7 s with 10,000 unlogged tables, and 7 ms with 20,000 logged ones. With 20,000 and 30,000 unlogged tables the swap failed.

**Cause.** The end of recovery resets each unlogged relation, and exceeds the 4 s of `PROMOTION_TIMEOUT`. The old server has released the log by
then, so it restarts as after a crash.

**Rejected by reading.** A longer timeout only moves the limit, and lengthens the outage after every replacement that hangs. One that depends on
progress would have to reach the callers, whose timeouts are derived from the constant. Neither was implemented.

**Test.** `swap_keeps_rows_with_many_unlogged_tables` is expected to fail. It can pass on a faster machine.
