# A truncated payment was given to a new order

**Found by** a model-run test of `table restore`.

**Symptom.** After `RESTART IDENTITY`, the old order was a conflict, and its payments joined the new order with that ID.

**Cause.** A reversal checked only that the referenced key exists.

**Fix.** The job pairs each truncated row with the truncated row to which it referred, and reverts it only with or after that one.
Deleted rows are unchanged, because their keys are not issued again.

**Cost.** The row-by-row path reads each row's keys once more.

**Tests.** `truncated_payment_is_not_given_to_new_order`, `truncated_rows_wait_for_their_own_parent`.
