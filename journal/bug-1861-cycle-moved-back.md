# 1861: A move set a `CYCLE` sequence backwards

**Found by** a model-run test of the fix for bug 304, which caused it. The sequence had never wrapped, and the next ID was below
the target's own rows.

**Cause.** Any lower position of the source counted as a new cycle if the target seemed not to have used the sequence. That was
judged from the target's own fork, and also for a sequence that the source had created under the same name.

**Fix.** It is judged from the end of the history that both share, and only for a logged sequence with the same shared OID and limits
that the source's head still has. A second test found that a first version lacked the last two conditions.
Otherwise the shorter way around the cycle decides. **Cost.** None.

**Tests.** `cyclic_sequence_does_not_move_back_when_writes_returns`, `cyclic_sequence_keeps_values_from_parent_of_target`,
`cyclic_sequence_ignores_dropped_sequence_with_its_name` and `cyclic_sequence_ignores_lower_limit_of_source`.
