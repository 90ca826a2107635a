# 2244: A swap handed over to an agent that had already exited

**Found by** a model-run test of agent restarts beside swaps. The promotion's connection was refused, so production restarted without its
unlogged rows.

**Cause.** The replacement was checked only every 500 ms during the drain, and not between the last transaction and the release.

**Fix.** The pause has one more status call, beside the copy of unlogged pages. If it fails, clients resume on the old server. The handover
names the log writer of that last reply; the check of lowered limits could renew the writer unnoticed before. We rejected a call that stays
open instead, which saves the round trip but would not notice a host that has gone silent.

A replacement that fails after this call, in the handover itself, still restarts the old server.

**Cost.** One round trip between the two hosts in each pause; not measured.

**Test.** `stop_of_swap_target_before_pause_does_not_restart_server`.
