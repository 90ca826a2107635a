# A storage stall at a swap's promotion restarted the old server

**Found by** a run of the whole suite at a load average of 370, in `replacement_that_falls_behind_restarts_at_the_head_of_the_log`.

**Symptom.** `the switch failed, and the old server restarts: ... the promotion took over 4.0s`. That ends every connection and empties the unlogged tables.
The controller's log shows that the object store and a log server had missed probes in the same seconds.

**Cause.** Every moment in which the postmaster and the startup process were not runnable counted as a hang. They also wait for the disk, for pages and for the first lease.
Which of these it was in that run is unknown. A pause of the log servers gives the same message.

**Fix.** Only a startup process that a signal has stopped ends the promotion after 4 s. Otherwise it has 30 s, as it had while it waited for a core.

**Cost.** If only the replacement's host loses its storage between the last readiness check and the promotion, the outage lasts up to 30 s instead of 4 s.

**Test.** `promotion_that_waits_for_log_servers_restarts_no_server`. Its first version could stop the startup process just after the promotion, which the agent rightly treats as a hang.
