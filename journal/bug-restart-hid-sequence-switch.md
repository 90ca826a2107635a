# A restart hid a switch to a new sequence from a move of `writes`

**Found by** a model-run test of the fix for [positions without `is_called`](bug-sequence-position-without-is-called.md).

**Symptom.** A trigger function switched to a sequence that was newer than the fork, and `TRUNCATE ... RESTART IDENTITY` followed. The move back succeeded, and issued ID 133 after 200.

**Cause.** The checks for a replaced sequence read lost positions only through its counterparts on the new branch, and this one had none.

**Fix.** Both checks use `find_last_issued_value`, which also reads the lost positions without a counterpart. A model-run test of the first version
repeated IDs after `setval(..., false)`, so a lost position without `is_called` counts too, unless it is the sequence's `START`.

**Cost.** Such a move is refused, as it already was without the restart, also if the restarted sequence is unrelated to the dropped one.

**Tests.** `move_repeats_no_id_after_function_switch_to_new_sequence_and_its_restart`, `move_repeats_no_id_after_setval_and_restart_of_new_sequence`.
