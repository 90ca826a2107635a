# 4163: With `log_min_messages` above `error`, the timeout of a waiting read gave 58030

**Found by** a model-run audit of earlier fixes, with paused page servers.

**Cause.** The shim corrected the code in the log hook, which runs only for a logged error.

**Fix.** The filter of outgoing messages corrects an I/O error whose cause the hook has not taken, for a cancellation and for a fenced server.

**Limit.** With that setting, a direct connection's catalog error still does not wait for the lease. That was read, and not reproduced:
in one attempt with a paused agent and a failover, a request that named a new table got 57P01, with and without the setting.

**Cost.** None.

**Test.** `cancelled_read_has_sqlstate_without_error_logging`.
