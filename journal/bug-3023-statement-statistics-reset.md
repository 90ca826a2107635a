# A read-only endpoint could reset `pg_stat_statements`

**Found by** a model-run test of readers.

**Symptom.** `pg_stat_statements_reset()` through `reads` erased the writer's statistics.

**Cause.** Only the built-in reset functions were refused, and this one calls nothing that the shim intercepts.

**Fix.** It is refused by its C name, so also under another SQL name. The functions of `pg_prewarm` and `pg_buffercache` stay allowed, because
they change only caches. A third party's extension can still reset its own shared memory.

**Cost.** None measured.

**Test.** `read_only_endpoint_does_not_reset_statement_statistics`.
