# 2241: A follower's short partition still made `swap` restart healthy production

**Found by** a model-run test of the fix of [2101](bug-2101-isolated-controller.md). The link returned 4.5 s into the command.

**Cause.** The probe that followed the failed call succeeded, which was taken as proof that the failure had been the server's.

**Fix.** The call is repeated after that probe, for a swap and for a route change. Only a failure between two good probes restarts a server.

**Cost.** If an agent answers probes but not these calls, its server restarts up to 5 s later in a swap, and 0.5 s later in a route change.

**Test.** `swap_after_short_partition_of_follower_does_not_restart_server`. The route change has no case with a returning link.
