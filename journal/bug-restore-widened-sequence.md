# A widened sequence prevented a restore

**Found by** a model-run test of the fixes of `table restore`.

**Symptom.** `setval` was out of bounds if the sequence had passed its earlier maximum between the target and the drop.

**Cause.** The fix in bug-restore-before-earlier-mistake.md ignored the restored sequence's bounds.

**Fix.** The sequence stops at its bound, and a warning says how to widen it. Leaving it at the target's position could issue IDs
again.

**Cost.** Insertions fail until the operator widens it.

**Tests.** `table_restore_works_after_its_sequence_was_widened`, `restored_sequence_stops_at_its_maximum`.
