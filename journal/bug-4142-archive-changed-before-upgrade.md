# 4142: An archive that had changed before the upgrade never received the missing history files

**Found by** a model-run test of operator procedures. Under cb91853, the archive moved while `writes` was on a restored branch. After the upgrade
and a swap, `writes` returned. Stock recovery of a new base backup succeeded with 1,000 of 2,000 rows.

**Cause.** A record without `destination` was taken to mean that the archive has every history file.

**Fix.** It counts as a changed destination. A new database has no earlier history file, so nothing is resent for it.

**Cost.** That of bug 3044, once, also for an archive that never changed, if a server runs on a timeline before the last history file of the
earlier release. A command that overwrites files then replaces the histories of abandoned timelines with aliases.

**Tests.** The schedule's `record_without_destination_resends_the_history_files_after_the_current_timeline_once` and
`first_destination_gets_each_file_once`. The upgrade from cb91853 was run once by hand.
