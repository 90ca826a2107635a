# The WAL archive had a gap after a restore of a backup from before the first archiver

**Found by** a model-run test of upgrades and the restore of metadata.

**Symptom.** Stock recovery ended at the gap, with 0 of 400 rows.

**Cause.** The backup had no archiving records, so the next server began a cursor at its own start.

**Fix.** The restore creates both records for the branch of `writes` of a database with `archive_mode`, from the backup's end
of the log. Waiting for a backup before the first archiver was rejected, because a swap would then fail whenever backups do.

**Cost.** Such a database skips 128 timelines, as any other with an archive does.

**Tests.** `archive_is_complete_after_restore_of_backup_before_first_archiver`.
