# 4121: A `Close` message was lost in the batch of a cursor on a replaced server

**Found by** a model-run test of the clients. Reusing the closed name failed with 42P05 or 42P03.

**Cause.** The whole batch went to the old server, which acknowledges the `Close` of a name that only the new server has.

**Fix.** The gateway repeats such messages on the new server, with the requests that already follow the batch.

**Limit.** It misses a `Close` that follows the batch's fetch, if the batch fails or that message arrives after the routing.

**Cost.** No further round trip.

**Tests.** `statement_closes_in_batch_of_remote_cursor` and `portal_closes_in_batch_of_remote_cursor`.
