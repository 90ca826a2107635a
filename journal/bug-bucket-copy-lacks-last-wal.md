# A copy of the bucket from before a clean stop was accepted

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** The cluster moved to a copy that lacked the last WAL object, and verified it.

**Cause.** A stop archives each epoch's tail, but the token is replaced only at the next tick, which a stopping node never
reaches.

**Fix.** Before a controller records another location, it requires each manifest and the last object of each WAL archive
there. We rejected the full check of `metadata restore`, because one lost layer would prevent every move. We also rejected
the check at every start, because one lost object would then stop all uploads. [A later fix](bug-copy-at-address-lacks-last-wal.md)
covers such a copy at the bucket's own address.

The first version required every `ManifestRecord`, but those of split shards outlive their objects. The format fixture of
204a753 showed that.

**Cost.** One `HEAD` request for each manifest and archive when the location changes.

**Tests.** `copy_without_uploads_of_the_shutdown_is_refused` and `complete_bucket_copy_is_accepted_after_shard_split`.
