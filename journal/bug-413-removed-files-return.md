# Removed files returned on the next server

**Found by** model-run tests of SQL semantics and of pages. `DROP TABLESPACE` and `ALTER DATABASE SET TABLESPACE` failed with 55000
on files that no command could remove: a dropped table's free-space map, and the copy of a cancelled move.

**Cause.** The shim logs a free-space page when it is written, which can follow the commit of the drop, and ingest created the fork
again. PostgreSQL removes a failed move's copy without WAL.

**Fix.** Ingest ignores a free-space page whose relation has no main fork. The shim assigns a move's XID before its copy. Storage
removes the copy if that transaction aborts or never ends, and the source at its commit. A start inside a move omits the copy.

Files that an earlier release has already left stay.

**Cost.** A database's move takes its XID earlier. Not measured.

**Tests.** The cases `emptied_tablespace_can_be_dropped_after_restart`, `cancelled_database_move_can_be_repeated_after_swap`,
`tablespace_can_be_dropped_after_cancelled_database_move` and `database_move_can_be_repeated_after_crash`.
