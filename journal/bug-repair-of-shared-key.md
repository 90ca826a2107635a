# `verify --repair` skipped a layer that shares a key with its neighbor

**Found by** a model-run test of page storage.

**Symptom.** The command exited with 1 and `a merge has replaced the damaged run`, although no merge ran.

**Cause.** The neighbor's check also reported the damaged layer, for their common key. That repair removed the key from the
run, so the layer's own repair no longer found its range.

**Fix.** A step unites the overlapping damages of one run. It also lists them oldest first, because the repair of a later run
repairs its inputs, whose own entries would then be stale in the same way.

**Cost.** None.

**Tests.** `verify_repairs_layer_that_shares_a_page_with_the_next`.
