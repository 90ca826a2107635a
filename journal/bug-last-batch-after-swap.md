# `revert --run` omitted a last batch that followed a swap

**Found by** a model-run test of the repairs.

**Symptom.** A swap moved a script's connection just before its last batch of 15 rows. The reversal exited with 0, and left those rows deleted.

**Cause.** The hash of the previous batch's statement was the backend's, and did not move with the session.

**Fix.** It travels among the session's settings, as a placeholder. A new kind of state would have ended the sessions of a gateway of 0.2.0.

**Cost.** A session reports its settings again when a batch follows another statement, and the reverse.

**Test.** `reversal_of_run_includes_last_batch_after_swap`.
