# 4121: A `Close` message was lost in the batch of a cursor on a replaced server

**Found by** a model-run test of the clients. Reusing the closed name failed with 42P05 or 42P03.

**Cause.** The whole batch went to the old server, which acknowledges the `Close` of a name that only the new server has.

**Fix.** The gateway repeats such messages on the new server, with the requests that already follow the batch.

**Limit.** It misses a `Close` that follows the batch's fetch, if the batch fails or that message arrives after the routing. A request
with several statements also goes to one server, which its first statement selects. These cases are expected failures:

|Request|Result|Case|
|---|---|---|
|`Execute`, `Close` and an error|The statement stays|`statement_closes_after_fetch_in_failing_batch_of_remote_cursor`|
|`FETCH c; CLOSE ALL`|The new server's cursors stay|`close_all_applies_in_request_of_remote_cursor`|
|`ROLLBACK TO a; FETCH c`|55000|`remote_cursor_fetches_in_request_of_savepoint_rollback`|
|`CLOSE c; RELEASE a`|3B001|`savepoint_is_released_in_request_of_remote_cursor`|

**Cost.** No further round trip.

**Tests.** `statement_closes_in_batch_of_remote_cursor` and `portal_closes_in_batch_of_remote_cursor`.
