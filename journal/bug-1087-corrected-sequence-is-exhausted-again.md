# 1087: A later move of `writes` silently exhausts a sequence that the operator had corrected, so production's inserts fail

**Found by** a model-run test of the first fix in bug-304-sequences-after-move.md, which also has the cost.

**Cause.** An earlier branch counted as left after the fork if it had any later commit, and the agent commits there. Its exhausted sequence then overrode the operator's correction.

**Fix.** The endpoint records when it left each branch.

**Test.** `corrected_sequence_stays_corrected_at_next_move`.
