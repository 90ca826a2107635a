# After an upgrade from 204a753, no node stored anything in the bucket

**Found by** a model-run test of upgrades and the restore of metadata.

**Symptom.** Every node logged that it reached a copy of the bucket, on the only bucket. No WAL was archived, and no backup
was written.

**Cause.** The bucket token took the key of 204a753's first-upload record, which names a WAL object or a layer. Cleanup
deletes that object, its absence counted as a copy, and only a verified node replaces the record.

**Fix.** A missing object outside `bucket-checks/` is accepted if the bucket has a backup of the record's revision, or the
last confirmed one. The cluster's own bucket always has that. A migration was rejected, because it waits for every node, also
stopped ones.

**Cost.** None.

**Tests.** `cluster_uses_its_bucket_after_upgrade_that_follows_cleanup` needs a build of 204a753.
`deleted_first_upload_of_earlier_release_is_no_missing_token` does not.
