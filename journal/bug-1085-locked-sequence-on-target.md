# 1085: One locked sequence on the target blocks a move for 46 s, and `--force` then carries over no sequence at all

**Found by** a model-run test of the first fix in bug-304-sequences-after-move.md, which also has the cost.

**Cause.** One locked sequence on the target failed the read of all.

**Fix.** Locked sequences are skipped, and named in the error.

**Test.** `locked_sequence_on_target_does_not_block_move`.
