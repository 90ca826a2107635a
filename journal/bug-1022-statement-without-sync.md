# A crash dropped a statement that was prepared without Sync

**Found by** a model-run test of the connectors.

**Symptom.** After a failover, each use of asyncpg's prepared statement failed with 26000.

**Cause.** The shim reports statements only at the end of a batch, and the gateway declared the open batch ended.

**Fix.** The gateway repeats that batch's `Parse` and `Close` messages of named statements on the next backend. If it no
longer has them, or one fails, the connection ends with 57P01.

**Cost.** None known.

**Tests.** `statement_prepared_without_sync_survives_crash`.
