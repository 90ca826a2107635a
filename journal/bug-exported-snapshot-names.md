# Parallel dumps on two replicas held half a transaction

**Found by** a model-run test of the replicas.

**Symptom.** Two simultaneous `pg_dump --jobs` exited with 0 and were inconsistent. A single one failed.

**Cause.** The gateway spread the workers over the replicas. A snapshot's name has only a process number and a counter, which are
alike on all servers, so a worker imported another dump's snapshot.

**Fix.** `pg_export_snapshot` appends a random ID of its server, and an import on another server fails with the remedy. That makes any
tool safe. So that `pg_dump` also works, every gateway sends its connections to the same replica. Moving an importing transaction to the
exporter would serve all tools, but needs a restart of open transactions on replicas.

**Cost.** All dumps of an endpoint share one replica. The name is 17 characters longer.

**Tests.** `simultaneous_parallel_dumps_are_consistent`, `worker_imports_the_snapshot_of_its_own_export`,
`parallel_dump_works_with_two_replicas`.
