# 1086: After any `ALTER SEQUENCE`, a move does not follow a `CYCLE` sequence into its next cycle

**Found by** a model-run test of the first fix in bug-304-sequences-after-move.md, which also has the cost.

**Cause.** The position before any `ALTER SEQUENCE` hid a `CYCLE` sequence's next cycle.

**Fix.** A position that the new file keeps does not count for such a sequence.

**Test.** `altered_cyclic_sequence_follows_its_next_cycle`.
