# A primary whose clock was 3 s ahead was never replaced

**Found by** a model-run test of partitions and wrong clocks.

**Symptom.** Every commit took over 2 s, indefinitely.

**Cause.** A stamp that is ahead passes by waiting, and each chunk reset the writer's timeout.

**Fix.** The waits add up while the clock stays ahead. The leader also compares each host's clock with the log servers', and
records the fault `WrongClock`, so that the server moves instead of restarting there.

**Cost.** Two readings of the log servers' clocks for each host and second. An idle server on such a host moves too, which
empties its unlogged tables.

**Tests.** `server_whose_clock_is_three_seconds_ahead_is_replaced`.
