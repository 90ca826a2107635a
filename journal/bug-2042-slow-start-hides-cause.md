# 2042: A login's error did not name the object store's outage

**Found by** one run of the test `failing_object_store_gives_clear_errors_and_a_slow_one_only_costs_time`. The error was only
`EnsureCompute ... operation timed out`.

**Cause.** A shard moved while the server waited for its start state, which began that request again. The start failed after the gateway's
60 s, so the client never got its message.

**Fix.** The controller ends `EnsureCompute` before the gateway does, with the faults of the server's host.

**Test.** That test. The timing of the shard's move is not forced.
