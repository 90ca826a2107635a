# A statement without `Sync` got other result types after a crash

**Found by** a model-run test of the clients.

**Symptom.** The client had described a `bigint`, and decoded a `float8` by that description. A failover from a hung server ended such a
connection instead of moving it.

**Cause.** The gateway sent the raw `Parse` again, and PostgreSQL took the new types for the original ones. For a hung server, the
gateway's own `Sync` failed, and its error went to the client.

**Fix.** The gateway repeats the `Describe` messages too, and ends the connection with 57P01 unless the answers equal those that the client has.
A failure of its own `Sync` takes the path of a closed backend.

**Cost.** One more round trip in such a move.

**Tests.** `statement_prepared_without_sync_detects_changed_result_type`, `statement_prepared_without_sync_survives_hung_server`.
