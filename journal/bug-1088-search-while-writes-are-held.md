# 1088: A sequence that the target has rewritten makes a move start temporary servers while production's writes are held

**Found by** a model-run test of the first fix in bug-304-sequences-after-move.md, which also has the cost.

**Cause.** A sequence that the target had rewritten made the second pass search, and hold writes for 3 to 4 s.

**Fix.** That pass reads a past state only before a relevant `DROP DATABASE`.

**Test.** `rewritten_sequence_on_target_starts_no_server_while_writes_are_held`.
