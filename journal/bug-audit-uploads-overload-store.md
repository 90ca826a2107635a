# Audit entries kept a slow object store overloaded

**Found by** the test `failing_object_store_gives_clear_errors_and_a_slow_one_only_costs_time`, which failed now and then on saturated cores.

**Symptom.** After an outage, a MinIO that ran a tenth of the time answered almost no node for two minutes, so a server could not start.

**Cause.** The test polls `branch show`, and each such request started its own upload of an audit entry, with retries for 5 minutes. The controller's log had 50
to 70 failed attempts a second, half of them with status 503. Small uploads pass the client's limit, which counts bytes.

**Fix.** A controller uploads 64 entries at a time, and 2 after an upload has taken over 1 s. Its log gets an entry's status without waiting for the first upload.

**Cost.** While the store is slow, entries reach it later, and one that has waited 5 minutes is only in the controller's log.

**Test.** `audit_entries_wait_in_the_controller_while_their_uploads_stall`.
