# A test branch's temporary table that filled the disk crashed production

**Found by** a model-run test of infrastructure faults. One `INSERT` into a temporary table filled the disk of production's host.
Production's next commit gave `PANIC: could not write to log file`, which emptied its unlogged tables.

**Cause.** WAL segments are sparse, so each commit needs new blocks, and nothing limited a server's use of the shared disk.

**Fix.** The shim refuses to extend a temporary file, a temporary or unlogged relation, or a spill file of logical decoding once
less than a tenth of the disk, and at most 1 GB, is free. Writes within a file's size still succeed, so checkpoints and clean stops do.
Preallocating WAL segments would only have moved the PANIC to the next segment.

This is no quota. WAL, the page cache on disk and the spill store can still use up the reserve, and so can another program.

**Cost.** One `fstatvfs` for each write of such a file; not measured. Up to 1 GB is not available to them.

**Tests.** The cases `temporary_table_that_fills_disk_fails_only_its_statement` and `each_kind_of_temporary_data_leaves_disk_reserve`.
