# 1004: One late reply interrupted a clean stop

**Found by** a model-run test of the core. An agent was paused for 0.8 s while it saved unlogged relations. The branch's next
server took over the log, and the table was empty.

**Cause.** A single `StopCompute` call that took over 300 ms counted as a dead predecessor.

**Fix.** The call is repeated until the controllers find the node unreachable, or it has been silent for the 2 s of a lease.

**Cost.** A start waits up to 2 s for a predecessor that only the controllers can reach.

**Test.** `start_waits_for_clean_stop_on_paused_agent`.
