# A primary whose clock was 3 s ahead was never replaced

**Found by** a model-run test of partitions and wrong clocks.

**Symptom.** Every commit took over 2 s, indefinitely.

**Cause.** A stamp that is ahead passes by waiting, and each chunk reset the writer's timeout.

**Fix.** The leader compares each host's clock with the log servers', which it reads before and after it, and records the
fault `WrongClock`. The server moves after 10 s.

The first version also added up the waits in the writer. A model-run review showed that this restarted a healthy server
when replies took over 1 s, because the writer's reading of the servers' clocks lags by that delay. It was removed.

**Cost.** Two readings of the log servers' clocks for each host and second. An idle server on such a host moves too, which
empties its unlogged tables.

**Tests.** `server_whose_clock_is_three_seconds_ahead_is_replaced` and
`slow_replies_of_log_servers_do_not_restart_server`.
