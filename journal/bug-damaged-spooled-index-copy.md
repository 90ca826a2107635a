# A damaged index copy in the spool stopped a branch's uploads

**Found by** a model-run test of page storage.

**Symptom.** After an outage, one changed byte in a spooled `.indexes` file kept all later flushes in the spool, and `gc`
hung.

**Cause.** The upload reported the object, but the repair examined only directories and layers.

**Fix.** The repair examines every spooled object of a run, and rebuilds the run from the log.

**Cost.** None.

**Tests.** `flushes_are_published_after_damage_to_spooled_index_copy`.
