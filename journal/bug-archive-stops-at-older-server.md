# The archive stopped when `writes` moved to a server from before `archive_mode`

**Found by** a model-run test of the fixes for timelines.

**Symptom.** `endpoint set` exited with 0 and no warning, and `archive_command` received nothing more.

**Cause.** `archive_mode` needs a new server, and the documented swap replaces only production's.

**Fix.** If the source archives, a move asks the target's agent whether a new server would, and swaps it before the route changes. A swap afterwards would leave a gap, because
no server archives a timeline that was written without `archive_mode`. If `ALTER SYSTEM` makes the difference, no swap helps, and the move warns. A refusal there would
prevent a restore to before that statement.

**Cost.** One etcd read in each move, and one call if the source archives. The swap ends the target's replication connections, and sessions that cannot move refuse an unforced move.

**Tests.** `archive_continues_after_move_to_server_that_predates_archive_mode` and `move_to_branch_without_archive_mode_reports_end_of_archive`.
