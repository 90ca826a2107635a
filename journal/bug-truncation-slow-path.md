# A truncation's reversal needlessly gave up its COPY

**Found by** a model-run test of `table restore`.

**Symptom.** With a deferrable key, or after one refused attempt, the rows were reverted one by one, which forced row security
refuses.

**Cause.** An ordinary owner's `COPY` cannot leave deferred checks, and the marker of the slower path outlived the refusal.

**Fix.** Constraints are deferred only for a cycle, and a refused attempt removes its marker.

**Cost.** None.

**Tests.** `truncated_table_with_deferrable_foreign_key_is_copied`, `refused_reversal_of_truncation_does_not_affect_the_next`.
