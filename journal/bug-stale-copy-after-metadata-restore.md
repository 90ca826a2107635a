# A stale copy of the bucket was accepted just after `metadata restore`

**Found by** a model-run test of the recovery procedures.

**Symptom.** The nodes of a restored cluster first started on an old copy of the bucket, and verified it. Queries then waited for missing objects.

**Cause.** Every check was skipped until the first token after a restore, on the assumption that the restore had checked this bucket.

**Fix.** The restore stores that token itself, and records the location that it has checked. Both come after the other records, so the objects whose
loss the operator has accepted are not required at that location.

Requiring the restored backup was rejected, because a controller on a copy at the same address can upload a later one first.

**Cost.** The restore needs write access to the bucket. A copy from before the restore is refused even if it is complete, until it gets the token.

**Test.** `stale_bucket_copy_is_refused_after_metadata_restore`.
