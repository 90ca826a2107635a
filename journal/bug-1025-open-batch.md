# A forced swap ended idle connections whose last message was Flush

**Found by** a model-run test of the connectors.

**Symptom.** They got 57P01 or 08007, and all clients paused for 2 s.

**Cause.** The gateway sent only cancel requests, which a backend that waits for its client ignores.

**Fix.** Inside a transaction block, the gateway makes the batch fail, ends it, and rolls back as for any idle transaction.
It does the same for an implicit transaction and for a batch that has already failed, and sends `CopyFail` to a `COPY` that
waits for data. At the client's next request it gives the error, and makes the backend skip to the next `Sync`. That error is
08007 unless the server has stated that the batch committed nothing. A simple query in place of that `Sync` ends the connection.

**Cost.** One error in the server's log.

**Tests.** `forced_swap_keeps_idle_connection_without_sync`, `forced_swap_keeps_connections_with_open_batch_or_copy` and
`random_sessions_equal_stock_across_forced_swap`.
