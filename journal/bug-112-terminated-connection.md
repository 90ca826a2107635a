# A terminated connection hung under a connection limit

**Found by** a model-run test of the clients.

**Symptom.** After `pg_terminate_backend` and `CONNECTION LIMIT 0`, the next request hung, and the connection later
continued.

**Cause.** The gateway tells a termination from a shutdown by logging in again, and retried 53300 before it drew that
conclusion.

**Fix.** Any answer of the same server that is not about its availability shows that it runs, and ends the connection.

**Cost.** None.

**Tests.** `terminated_connection_ends_under_connection_limit`.
