# A killed postmaster left its archive command running beside the next server's

**Found by** an independent model-run test of the fixes for archives and imports. An encrypting command then corrupted a segment
without any failure.

**Cause.** The kernel ends the archiver with its postmaster, but not the archiver's children.

**Fix.** When a server ends during an attempt, its agent kills the archiver's process group. A host that is paused for longer
than the claim lasts can still finish its command later (bug 2442). Only the destination could refuse that write, so no fix is
possible here; a temporary name for each run avoids it.

**Cost.** None.

**Tests.** The case `crash_of_postmaster_during_archive_command_keeps_archive_valid`.
