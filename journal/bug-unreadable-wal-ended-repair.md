# Server errors for the archived WAL ended a layer's repair for good

**Found by** the fault suite, as a regression of [the repair of unreadable layers](bug-unreadable-layer.md).

**Symptom.** A layer was damaged, and the store answered 503 for its archived WAL, but not for later objects. Cleanup then deleted that WAL, so the layer
stayed lost after the store had recovered. The case failed in 15 of 15 runs.

**Cause.** Such an object now counts as damaged. The repair took that for a permanent failure, and deleted the record that keeps the WAL and the horizon.

**Fix.** Damage that is inferred from server errors is marked as such. A repair whose input has it keeps its record, and retries.

**Cost.** If that input never returns, the branch's WAL and history are kept without a limit, and the repair of its later runs waits. Each attempt counts as a failed repair.

**Test.** `repair_that_outlasts_the_retention_rebuilds_the_layer`, unchanged.
