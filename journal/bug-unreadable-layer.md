# A layer that the object store could not read was never repaired

**Found by** a model-run test of page storage.

**Symptom.** After one byte changed on MinIO's disk, MinIO aborted each response with that byte. Reads hung, and `verify --repair` named no damage.

**Cause.** Only a 404, a short object or a wrong checksum counted as damage. Every other error was retried without end.

**Fix.** After a 5xx or an aborted response, `read_object` reads the object ten more times, in pairs between pairs of reads of a neighbor, each
as one attempt. The object is damaged only if it always fails and the neighbor never does. The neighbor is of the same kind, and is read for the same length
if it is large enough. Timeouts, 429 and failed connections prove nothing. Manifests and directories then use their second copies, and archiving continues after an unreadable last object.

|Option|Why not|
|---|---|
|Count repeated failures while other reads succeed|The client library retries, so a neighbor passes under heavy throttling, and clients would get errors instead of waiting|
|Start a repair, but keep the error transient|Reads of a layer that cannot be rebuilt would still hang|

**Cost.** A failed read takes over 2 s longer. If every neighbor of its kind is unreadable too, it is still taken for an outage.

**Tests.** `layer_that_the_object_store_cannot_read_is_rebuilt`, `other_database_commits_while_the_store_cannot_read_last_archive_object`, and `object_is_damaged_only_if_it_always_fails_while_its_neighbor_never_does`.
