# No login completes after a restart while a prepared transaction locks a catalog

**Found by** a model-run test of failovers. **This is open.**

**Symptom.** A transaction runs `LOCK pg_collation` and is prepared. Logins work until the server restarts or fails over, and then wait without end.

**Cause.** A start has no `pg_internal.init`. A login that lacks the file opens every catalog that has a system cache before it writes one
(`InitCatalogCachePhase2`), and waits for the lock there. Stock PostgreSQL 18.6 did the same after `pg_ctl restart -m immediate`: `pg_locks` showed the login waiting for relation 3456, and
`ROLLBACK PREPARED` from another database failed with "prepared transaction belongs to another database".

|Option|Why it was not built|
|---|---|
|Skip that step in the shim|It is a call inside the executable, with no hook|
|Keep `pg_internal.init` across starts|The file is valid only for the catalogs of its time. A stale one gives wrong definitions, which is why PostgreSQL deletes it at a start|
|Start without the prepared transaction's locks|Sessions could then read and change what it has locked|
|Refuse to prepare such a transaction|Stock PostgreSQL accepts it, and an import could still bring one|

**Test.** `failover_finishes_while_prepared_transaction_locks_collations`, an expected failure.
