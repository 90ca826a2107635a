# A request through a detached local gateway did not wait for its move

**Found by** a model-run test of the local gateway.

**Symptom.** With no cluster gateway reachable, a request ended its connection at once after a swap, and after 5 s after an endpoint's move.

**Cause.** The replaced server's last error did not state that the request was unexecuted. The wait for a route version had the timeout of a lookup.

**Fix.** That error has the mark, and the gateway takes the request back. Both waits last `server_timeout_seconds`. Gateways of 0.2.0 ignore the mark
on a fatal error.

**Cost.** None.

**Test.** `request_of_detached_local_gateway_waits_after_swap` and `request_of_detached_local_gateway_waits_after_endpoint_move`.
