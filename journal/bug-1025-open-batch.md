# A forced swap ended idle connections whose last message was Flush

**Found by** a model-run test of the connectors.

**Symptom.** They got 57P01 or 08007, and all clients paused for 2 s.

**Cause.** The gateway sent only cancel requests, which a backend that waits for its client ignores.

**Fix.** Inside a transaction block, the gateway makes the batch fail, ends it, and rolls back as for any idle transaction.
An implicit transaction or a `COPY` that waits for data still ends its connection, now with 57P01.

**Cost.** One error in the server's log.

**Tests.** `forced_swap_keeps_idle_connection_without_sync`.
