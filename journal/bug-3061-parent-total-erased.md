# 3061: `history` lost a run on an inheritance parent after one batch on a child

**Found by** a model-run test of the fixes for bugs 2312 and 2313, which interact.

**Cause.** The child's batch lists the parent without a count, and adding that to the run's count erased it. Such an entry also let a batch on
the parent continue a child's run.

**Fix.** A missing count adds nothing, and links no batches.

**Cost.** None.

**Test.** `history_keeps_run_on_parent_after_batch_on_child`.
