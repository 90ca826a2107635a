# A split or a drain during an outage gave a shard to an owner that could not open it

**Found by** a model-run test of page storage.

**Symptom.** Cached reads hung from about a minute after the automatic split or the drain until the object store returned.

**Cause.** The controller ignored the failed preload and flush, and changed the map. The old owner then discarded its state.

**Fix.** Each new owner must pass a probe of the object store before and after the preparation. Otherwise the change is postponed or refused.

**Rejected.** Requiring the preload blocks large shards, and requiring the flush blocks the drain of a hung owner.

**Cost.** Drains and splits wait for the store, also if it only refuses writes. An outage that begins between the last probe and the new owner's
first read still stops a split shard.

**Tests.** `cached_reads_continue_when_shard_outgrows_its_limit_during_outage`, `cached_reads_continue_after_drain_during_outage`.
