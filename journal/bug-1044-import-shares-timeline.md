# An imported database archived a segment under the same name as its source

**Found by** a model-run test of the operator's tools. The source shut down after the cutover and archived its last segment. The
imported server's first segment had that name, so the command refused it, and stock recovery ended at 100 of 300 rows.

**Cause.** A root branch that was the first to archive kept its timeline, on the assumption that no other archiver had it.

**Fix.** The exception is gone: every branch begins a timeline of its own when it first starts with an archiver.

**Cost.** A new database with `archive_mode` writes on timeline 2, and archives one history file.

**Tests.** The case `imported_database_continues_archive_of_source`.
