# A swap handed production to a host with a wrong clock

**Found by** a model-run test of partitions and clocks. The swap exited with 0, commits stopped for 15 s, and the unlogged rows
were lost. The rebalancer did the same without a command.

**Cause.** The log's clock guard first saw the clock at the new server's first commit.

**Fix.** A replacement samples the log servers' time at its start, and each status compares the local clock with that sample plus
the monotonic time since. The sample's round trip is a margin on both sides, so a slow link refuses nothing. A fault in the node's
record was not built: it would lag behind a jump of the clock.

**Cost.** One round of calls at the start of a replacement. Placement still offers such a host, and the swap then exits with 3.

**Tests.** `swap_to_host_with_wrong_clock_does_not_crash_production`,
`rebalancing_does_not_crash_production_on_host_with_wrong_clock`.
