# A slot that was created during a swap exceeded a lowered limit

**Found by** a model-run test of the compute. The promotion failed with "all replication slots are in use", and the old server
restarted.

**Cause.** The pause counted the slots, but does not hold direct connections.

**Fix.** The pause's commit hold also delays the rename that creates a persistent slot. The count reads `pg_replslot`, which has a
directory for each creation that has passed that point. Refusing the creation was not built: it leaves a directory behind, which
later swaps would count.

**Cost.** A slot's creation waits for the pause, and fails if the swap completes.

**Tests.** `swap_survives_slot_of_direct_connection_above_lowered_limit`.
