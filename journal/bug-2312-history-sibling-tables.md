# 2312: `history` hid a mistake in the run of a job on a sibling table

**Found by** a model-run test of the fix of bug 1846, which caused it. Two unrelated tables inherited common columns, and the mistake got
the job's first XID.

**Cause.** The parent's sum linked the batches of all its children.

**Fix.** A parent has a sum only if the transaction has locked it for writing, which a statement that names it does. Otherwise it is
listed without a count, so `--table` finds it and no run is linked by it. Never linking by the sum would give a late XID for batches that
pass through the parent from one child to the next.

**Cost.** A look-up in the backend's own locks for each parent.

**Test.** `history_separates_runs_on_sibling_tables`.
