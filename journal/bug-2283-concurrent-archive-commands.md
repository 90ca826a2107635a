# A swap ran the archive command for one file on both servers at once

**Found by** an independent model-run test of the fixes for archives and imports. An encrypting command with a temporary file
left a corrupt segment without any failure, and stock recovery ended there.

**Cause.** The new server retried the pending file at once. The fix for bug 707 had lengthened that overlap from 3.5 s to 2
minutes.

**Fix.** An attempt holds a claim in the archiving record, renewed each second. Another server waits until it is released, or has
been unchanged for 5 s. A branch that `writes` has left stops renewing after 2 minutes. A server that is cut off from etcd cannot
renew; bug-2442-paused-archive-command.md covers that.

**Cost.** Archiving resumes 5 s later after a crash during an attempt, and a slow command costs one etcd transaction a second.

**Tests.** The case `swap_during_encrypting_archive_command_keeps_archive_valid`.
