# A request with an external effect ran twice after its replica's promotion

**Found by** a model-run test of the replicas.

**Symptom.** Eight requests on two replicas called `dblink_exec` just after a failover had promoted one replica. All succeeded, and the remote table had 12 rows.

**Cause.** A backend announced an external effect only while its server was a replica. For the gateway it stays a replica's backend: after 1 s, the gateway
leaves it, and repeats an unanswered request that has announced nothing. The announcement of `COPY` with a file had the same condition.

**Fix.** The backend's flag alone decides, which its parallel workers read too. Only a gateway's session that began on a replica sets it. Every login clears it,
also after the promotion and on the local socket, because it can get the process number of such a backend.

**Cost.** Such a request now ends with 57P01. If the gateway has left before the announcement, the effect fails and the request runs elsewhere.

**Left open.** Both gaps come from reading the code, and have no case.

- A gateway whose metadata lags can log in to the promoted server as to a replica. That session announces nothing.
- When its 1 s ends, the gateway does not look for an announcement that has reached its socket since the last read.

**Tests.** `request_with_external_effect_is_not_repeated_after_promotion` and `request_whose_worker_connected_is_not_repeated_after_promotion` have 2 remote rows without the fix.
The first version timed the effect with sleeps. Now the request waits for the promotion, and the gateways are paused until the effect.
