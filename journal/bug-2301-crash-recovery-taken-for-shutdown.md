# A cutover took a source's crash recovery for a clean shutdown

**Found by** a model-run test of the operator's tools, as a lead from reading. The import's last record was the checkpoint that ends a
crash recovery. The source then became unreachable and took commits, and `cutover` succeeded without them.

**Cause.** That checkpoint is a shutdown record. So is one that the import receives only after the source's restart.

**Fix.** A shutdown counts only if the source wrote it while the import was connected. **Cost.** None.

**Tests.** The case `cutover_notices_source_that_recovered_from_crash`.
