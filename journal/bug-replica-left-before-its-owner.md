# A new owner detached its replica before it could answer

**Found by** a model-run test of page storage.

**Symptom.** If an owner paused for 3 s during an object-store outage, cached reads hung until the outage ended.

**Cause.** The secondary became the owner and could not read the manifest. That error counted as a completed catch-up, and so did 60 s.

**Fix.** The replica stays until the owner has opened and caught up with each running branch and each that the replica has open. Only an error
that a retry cannot fix ends that early, because a replica would hide it from clients.

**Cost.** The node holds both copies for as long as the outage lasts.

**Test.** `cached_reads_continue_after_page_server_pause_during_outage`.
