# A parallel worker did not find a new table after a failover

**Found by** a model-run test of the checks of running requests on replaced servers.

**Symptom.** On a replaced server, a function with `EXCEPTION WHEN undefined_table` returned false in a worker for an acknowledged table.

**Cause.** Only processes that serve a client checked the lease of the writer.

**Fix.** A worker checks it at each catalog function and caught catalog error, unless its transaction has a fixed snapshot. Without the
lease it raises 57014, because its leader would turn a FATAL into an ERROR that `WHEN OTHERS` catches.

**Cost.** Such a worker waits while the log has no quorum, and its statement fails after 10 s.

**Test.** `parallel_worker_finds_new_table_after_failover`.
