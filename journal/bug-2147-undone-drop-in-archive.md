# 2147: A database that survived its `DROP DATABASE` was invalid after stock recovery

**Found by** a model-run test of archiving; [drop-database.md](drop-database.md) had mentioned it.

**Cause.** Storage undid the mark at the start's checkpoint, and no WAL record did.

**Fix.** The start state has the restored page of `pg_database`, and the agent logs its image before the checkpoint. Logging it from the
running server would lose it to a crash after the checkpoint, when storage no longer knows of the drop.

**Still open.** PostgreSQL logs the removal of the files just before it commits. If the crash or the fork lies between those two records,
stock recovery removes the files, so the mark must stay there, and only a later base backup has the database. The fork cannot move back without
losing other commits, the parent has archived that record, and logging the whole database again would take time in proportion to its size.

**Cost.** One page of WAL in such a start.

**Tests.** `archive_has_database_that_survives_crash_in_its_drop`. `archive_has_database_after_restore_just_before_commit_of_its_drop` shows
the open part.
