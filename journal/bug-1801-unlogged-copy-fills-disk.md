# A swap's copy of an unlogged table filled the disk and crashed production

**Found by** an independent model-run test of the fix for bug 515. The swap of a test branch copied its unlogged table until the disk
was full. Production on that host failed to write its WAL, and could not restart until the swap timed out.

**Cause.** Only the shim respected the disk's reserve. The agent writes unlogged relations too, in a swap and at a start.

**Fix.** The replacement refuses a batch that would use the reserve. A start's download may use half of it, so that a server whose
tables had grown up to the reserve can start again; beyond that the start fails and keeps the saved relations.

**Cost.** A swap or a start fails if its unlogged relations would use the reserve. Not measured.

**Tests.** The case `swap_of_unlogged_table_leaves_disk_reserve`. The download's check has no test.
