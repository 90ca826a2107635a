# An import failed after its copy if a promoted source lacked its history file

**Found by** an independent model-run test of the fixes for archives and imports. The fix for bug 2284 caused it.

**Cause.** `TIMELINE_HISTORY` fails for an absent file, which PostgreSQL itself tolerates.

**Fix.** The import reads the file with `pg_read_binary_file`, and continues without it.

**Cost.** None.

**Tests.** The case `import_reads_promoted_source_without_history_file`.
