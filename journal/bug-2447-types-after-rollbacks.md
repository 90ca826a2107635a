# A session that only rolled back lost its parameter's type on a fork

**Found by** a model-run test of the fix for bug 2262. Release cb91853 did not have it.

**Symptom.** An enum got a label and a new name. A session that ended each transaction with `ROLLBACK`, as pools do, then got 42704
on a fork that had the type.

**Cause.** Descriptions of types were renewed only at commits.

**Fix and cost.** They are renewed at the move: see bug-2446-types-at-the-move.md. If the old backend cannot answer, such a session
still gets 42704.

**Test.** `prepared_parameter_keeps_changed_enum_in_session_that_rolls_back`.
