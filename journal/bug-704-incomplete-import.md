# An import succeeded without some rows

**Found by** a model-run test of the operators' tools.

**Symptom.** `cutover` exited with 0 and lacked rows that the source had loaded with `wal_level=minimal`, or had committed
after a clean restart that left it without a free WAL sender.

**Cause.** The follower ignored parameter changes. After a clean shutdown, any failure to connect counted as proof that the
source was still down.

**Fix.** The import fails at a change to `minimal`, and at any record that page servers cannot decode. After a clean
shutdown, each failed attempt and the cutover probe the source. Any answer but "starting" or "shutting down" shows that it has run
again, and the cutover then needs the stream or `--force`. The probe names no real role and uses no TLS, so a changed
password or certificate cannot hide the server.

A timeline change and a missing segment already failed. A source that restarts where the agent cannot reach it at all
cannot be told from one that is down.

**Cost.** The probe leaves a refused login in a restarted source's log.

**Tests.** `import_has_rows_that_the_source_loaded_with_minimal_wal`, `cutover_has_the_commits_of_a_restarted_source` and
`cutover_notices_a_restarted_source_that_has_stopped_again`.
