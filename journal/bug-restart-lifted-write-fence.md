# A restart lifted the write fence during a return of `writes`

**Found by** a model-run check of recorded histories, with seed 77.

**Symptom.** While `writes` was returning to an earlier branch, that branch's server restarted. It then acknowledged commits through its own URI, with IDs that production
had issued. The return was refused afterwards, so production never got them.

**Cause.** The move's first record removes its target from `read_only_branches`. A running server keeps its fence until `AllowWrites`, but a starting one read only that list.

**Fix.** A starting server also sets the fence if a pending transfer has its branch in `previous_read_only_branches`. It uses the previous route version, so `AllowWrites` ends it.

**Cost.** None.

**Test.** `earlier_branch_stays_read_only_until_its_return_completes`.
