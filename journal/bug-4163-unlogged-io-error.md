# 4163: With `log_min_messages` above `error`, the timeout of a waiting read gave 58030

**Found by** a model-run audit of earlier fixes, with paused page servers.

**Cause.** The shim corrected the code in the log hook, which runs only for a logged error.

**Fix.** The filter of outgoing messages corrects an I/O error whose cause the hook has not taken, for a cancellation and for a fenced server.

**Limit.** With that setting, a direct connection's catalog error did not wait for the lease, until [that filter checked all replies](reply-check.md).
The filter also took its own 57014 for a refusal, and made it 08007 after a commit. It now does so only for a 57014 that the shim has raised.

**Cost.** None.

**Test.** `cancelled_read_has_sqlstate_without_error_logging`.
