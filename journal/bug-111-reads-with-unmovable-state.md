# On reads, a swap ignored exported snapshots and session advisory locks

**Found by** model-run tests of the clients and of recorded histories.

**Symptom.** `pg_dump --jobs` failed to import its snapshot. A statement under an advisory lock succeeded after another
session had taken that lock.

**Cause.** The shim skipped its check of effects on a read-only endpoint, and the gateway let every running statement there
continue.

**Fix.** The swap waits for an exported snapshot and a `WITH HOLD` cursor there too, and for a running statement of a
connection whose state cannot move.

**Cost.** A parallel `pg_dump` on `reads` delays a swap, as it does on `writes`.

**Tests.** `swap_waits_for_exported_snapshot_on_reads`, `exported_snapshot_on_reads_across_swap` and
`advisory_lock_protects_running_statement_on_reads`.
