# `table restore` ignored a sequence's OID from before a wraparound

**Found by** a model-run test of the operator's tools, as a lead from reading the source. It was not shown on a cluster.

**Symptom.** After the OID counter has wrapped around, an older sequence's lost positions matched only by name. If that sequence was renamed after the target, a restore could issue its IDs again.

**Cause.** Only an OID below the target's counter counted as older than the target.

**Fix.** An OID that is at least 2^30 above the counter counts too, as in a move of `writes`. That rule alone would lose the low OIDs shortly before a wraparound, so both apply.

**Cost.** A wrong match, after 2^30 new OIDs or a wraparound since the target, skips IDs.

**Test.** The unit test `lost_position_keeps_oid_that_precedes_a_wraparound`. The earlier comparison gives zero for its third row.
