# A file that a crash truncated left a gap in the archive, while later files continued

**Found by** a model-run test of the operator's tools. A crash interrupted `test ! -f DESTINATION && cp`. Later segments arrived and
`archived_count` grew, but stock recovery failed at the truncated file.

**Cause.** A refused file with an unknown outcome let later files pass. That suits a complete copy, but a refusal does not tell a
complete copy from a partial one.

**Fix.** A refused file blocks later ones, as on a stock server. That alone would have stopped such a command's archive at most swaps
under load, because the replaced server was ended in the middle of a copy. It now waits for its archiver's attempt and records the
outcome, outside the swap's pause. The new server waits for it (bug-2283-concurrent-archive-commands.md).

After a restore of etcd, the history files of lost timelines keep the backoff. They can differ from the archive's copies, so even a
command that compares contents refuses them for good, and recovery needs only their existence.

**Rejected.** Archiving the segment again under another timeline's name: recovery prefers a later timeline only from that timeline's
start. Stopping the archiver before the pause: a slow command would delay the swap.

**Cost.** After a crash, a lost host or `metadata restore`, a command that refuses identical contents blocks the archive until an
operator removes the copy. Earlier releases promised that later files continue. A replaced server can live 2 minutes longer. Two tests
whose commands refused identical files now use commands that accept them, and a new one covers the refusing command.

**Tests.** The case `base_backup_is_usable_after_a_crash_truncates_an_archived_file`,
`interrupted_copy_blocks_the_archive_only_after_a_crash`, and the unit tests of the schedule.
