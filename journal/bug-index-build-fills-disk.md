# An index build on a test branch filled the host's disk

**Found by** a model-run test of the compute. Production on the same host had a PANIC, and lost its unlogged rows.

**Cause.** The shim's spill files, which hold an index until its build is logged, ignored the disk's reserve.

**Fix.** A new whole page of a build, or of a replaced server, fails with 53100 at the reserve. Sequences and the command IDs of
running transactions stay exempt, because refusing them would fail production's checkpoints.

**Cost.** One `fstatvfs` for each such page.

**Tests.** `index_build_on_test_branch_leaves_disk_reserve`.
