# 3241: A controller that relayed a node's start refused a healthy etcd

**Found by** `nodes_restart_without_their_links_to_etcd`, and by a model-run test of the fix of [2403](bug-2403-diverged-etcd.md), which caused
it. A node restarted without its link to etcd. The controller then reported "etcd has gone back in time", also after its own restart.

**Cause.** Each write's revision was paired with the period that the write required. A relayed start ends that period, so the
controller held a position after the period's end, unless its watch saw the new period first.

**Fix.** A write that begins a period advances no position. The next request finds and checks the new period.

**Cost.** None.

**Tests.** `relayed_start_is_no_rollback`, which has no race, and `controller_keeps_working_after_it_relays_a_start`.
