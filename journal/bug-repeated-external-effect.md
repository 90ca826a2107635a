# A replica's request with a `dblink` effect ran twice

**Found by** a model-run test of partitions.

**Symptom.** After a replica's crash, and after a plain `endpoint set`, the remote table had two rows for one request.

**Cause.** The gateway repeated every unanswered request of a replica.

**Fix.** Before its first outbound socket, or a `COPY` with a file or a program, a replica's backend tells its gateway, and waits until that host
has acknowledged the bytes. The gateway then repeats no request of that backend. The message is a `ParameterStatus`, which a gateway of 0.2.0
counts as a partial answer. Refusing outbound connections on replicas would have broken `postgres_fdw`.

**Cost.** One round trip before a backend's first connection. Its reads of foreign tables are not repeated either. A function in an untrusted language
that writes a local file, or a parallel worker that connects, is not detected.

**Tests.** `request_with_external_effect_is_not_repeated_after_endpoint_move`, `request_with_external_effect_is_not_repeated_after_replica_crash`.
