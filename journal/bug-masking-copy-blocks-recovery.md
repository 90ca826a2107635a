# The copy of an interrupted masking prevented the recovery of production

**Found by** a model-run test of upgrades and the restore of metadata.

**Symptom.** After the loss of everything but the bucket, `branch recover` named a branch that no command could delete.

**Cause.** The restore ended the operations, but kept their branches without names.

**Fix.** `metadata restore` marks the copies of maskings and of `branch diff` as deleted.

The branches of a reversal or a `diff` were [added later](bug-job-branches-outlive-metadata-restore.md).

**Cost.** None.

**Tests.** `production_recovers_from_bucket_after_loss_during_masking`.
