# An import into its source's archive made the source's older base backups unrecoverable

**Found by** an independent model-run test of the fixes for archives and imports. The source had been promoted before. The fix
for bug 1044 made it happen at the cutover instead of the first swap.

**Cause.** A base backup omits the timeline history, so the next history file named only the source's last timeline.

**Fix.** The import reads it from the source, and stores it with the copy.

**Cost.** None. A database that an earlier release imported from such a source keeps its short history.

**Tests.** The case `imported_database_keeps_timeline_history_of_promoted_source`.
