# A running request did not find a table that the new server had created

**Found by** a model-run test of the fixes for stale reads on replaced servers.

**Symptom.** After a swap or a failover, a later query of the request got 42P01. A function with `EXCEPTION WHEN undefined_table`
returned a wrong count.

**Cause.** Parse analysis reads the catalogs before any statement hook, and PostgreSQL has no hook before it.

**Fix.** An error of class 42 or 3F counts as a catalog look-up, so it needs the writer's lease or the catalog lease. The shim checks
that before the client gets the error, and before a procedural language runs its handler. On a direct connection the former check is in
the log hook, so it needs a `log_min_messages` that includes errors, as the default does.

**Cost.** Such an error waits while the log has no quorum, and becomes 40001 after unrelated DDL on the new server.

**Tests.** `later_query_of_running_request_finds_new_table_after_swap` and `later_query_of_running_request_finds_new_table_after_failover`.
