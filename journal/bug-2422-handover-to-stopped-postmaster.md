# A swap handed over to a replacement whose postmaster was stopped

**Found by** an independent model-run test of the fixes for swaps and drains. Production restarted without its unlogged rows.

**Cause.** The replacement's status checked only replay, which continues without the postmaster.

**Fix.** A stopped postmaster fails the status, so the swap is abandoned before the handover.

**Cost.** One read of the process's state for each status.

**Tests.** The case `swap_does_not_hand_over_to_stopped_postmaster`.
