# A swap that applied a lowered limit crashed production if the state grew meanwhile

**Found by** an independent model-run test of the fix for bug 403. A transaction that a swap waited for prepared itself, or created
slots or origins, beyond the replacement's lowered limit. The replacement failed after the handover, and the old server restarted as
after a crash, without its unlogged rows.

**Cause.** The limits were raised for the state at the replacement's start only.

**Fix.** The replacement reports its capacities. If one is below the old server's, the pause compares it with that server's use, and
waits until the replacement has replayed the committed WAL. A failure of either abandons the swap before the handover.

A connection that bypasses the gateways can still add state between that check and the handover.

**Cost.** One query before each pause. With a lowered limit, a query and a call inside it; not measured.

**Tests.** The cases `swap_survives_prepare_above_lowered_limit`, `swap_survives_prepared_locks_above_lowered_limit` and
`swap_survives_slots_above_lowered_limit`, and `swap_applies_every_lowered_limit` for a state that fits.
