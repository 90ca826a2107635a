# A request behind a restoration committed twice

**Found by** model-run tests of the clients, of request outcomes and of recorded histories.

**Symptom.** One `INSERT` saved two rows, when the new server died just after a swap, or a proxy dropped its replies and
then closed.

**Cause.** The gateway pipelines a client's request behind the restoration of its state. It took an end of input before the
restoration's reply as proof that the request had not run. Early lock release holds such replies, and a network can lose
them.

**Fix.** The request is sent again only after an error that states that the backend reads no further request: one with the
severity `FATAL`, or with the mark `FailedRestoration`. A mark is a field of the `ErrorResponse` that SQL cannot set. A
plain error, such as a cancelled `BEGIN`, no longer counts either. Everything else ends with 08007.

We rejected never holding a restoration's reply, because the proxy's case needs no held reply.

**Cost.** A request that waits in a replacement which is killed gets 08007, although it has not run.

**Tests.** `request_behind_restoration_runs_at_most_once`, `request_behind_moved_transaction_runs_once` and
`request_runs_once_when_proxy_drops_replies`.
