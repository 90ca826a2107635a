# After a swap, a reader behind a prepared transaction ignored its timeout and cancel requests

**Found by** a model-run test of the clients.

**Symptom.** A query on `reads` with `statement_timeout = '5s'` got no answer in 30 s, and ran once the lock was free.

**Cause.** The swap transferred the lock that the query only waited for, so the gateway's own request waited on the new server,
without a timeout. Also, any error of a statement that its server would not admit counted as a refusal, so the gateway sent
a cancelled request again. The same held after an endpoint move.

**Fix.** Only granted locks are transferred. A cancellation that is not the shim's own refusal reaches the client.

**Cost.** None. A request that is sent again after the 5 s wait starts its timeout again.

**Tests.** `statement_timeout_ends_reader_behind_prepared_lock_across_swap` and
`cancel_ends_reader_that_waits_for_lock_on_replaced_server`.
