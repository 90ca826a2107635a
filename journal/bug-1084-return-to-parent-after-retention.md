# 1084: `writes` cannot return to its parent after the retention, because of a sequence that the source never had

**Found by** a model-run test of the first fix in bug-304-sequences-after-move.md, which also has the cost.

**Cause.** The OID counter is logged ahead, so a parent's later sequences looked like lost files of the fork. Beyond the retention that was an error.

**Fix.** The first shard says which files the fork had.

**Test.** `writes_returns_to_parent_after_retention`.
