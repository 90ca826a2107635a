# `job list` showed the progress of a masking's earlier attempt

**Found by** a model-run test of interrupted refreshes, in CI.

**Symptom.** After a controller's restart, a copy whose masking had not begun was listed with "finished 1 of 2 tables".

**Cause.** The agent keeps one attempt for each copy, and returned the progress of any that had no result. A failed one has none
for the seconds in which it ends its sessions.

**Fix.** The request names the current copy. An agent of 0.2.0 ignores that field.

**Cost.** None.

**Tests.** `interrupted_refresh_publishes_nothing_and_masks_once`.
