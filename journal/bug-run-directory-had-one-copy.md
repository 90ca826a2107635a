# The loss of one `.run` object made its whole run unreadable

**Found by** a review of the journal's next steps, and then reproduced.

**Symptom.** Without the first state's `.run` object, no server of the database could start, and no WAL could rebuild it.

**Cause.** A directory had one copy, although it is as small as a manifest, and as necessary.

**Fix.** Each upload and deletion of a directory also covers `.run-copy`, which a read uses after damage. No record names it, so the format is unchanged,
and 0.2.0 ignores it. The scrub and `verify` add it to earlier runs.

**Cost.** One more small upload for each run, in parallel.

**Tests.** `database_is_readable_after_loss_of_its_first_run_directory`, `a_damaged_directory_is_replaced_by_its_copy_and_both_are_restored`.
