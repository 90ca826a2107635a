# A client that stopped reading stopped a replica's replay

**Found by** a model-run test of the replicas. An export waited for its client, the primary altered its table, and every other
session of the replica ended after 10 s.

**Cause.** PostgreSQL processes no recovery conflict while it waits for the socket, and sends the error before it releases its
locks.

**Fix.** If a send stays blocked for 250 ms while replay waits for the backend's lock, snapshot or pin, the shim reports a reset
connection.

**Cost.** Such a client loses its connection without an error message.

**Tests.** `slow_client_does_not_stop_replay`.
