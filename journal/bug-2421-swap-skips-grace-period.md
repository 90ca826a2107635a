# A waiting swap restarted production when its agent missed probes for 1.5 s

**Found by** an independent model-run test of the fixes for swaps and drains. The open transaction ended, and unlogged rows were
lost. Healing alone tolerates that partition.

**Cause.** The swap took an unreachable node for an unresponsive server at once.

**Fix.** It first gives the host healing's grace period, for as long as its writer renews its lease.

**Cost.** Replacing a host that is cut off from the controllers takes up to 1 s longer, or 10 s for a test branch. Not measured.

**Tests.** The case `waiting_swap_spares_server_whose_agent_misses_probes`.
