# Deleting only what no recovery needs

## Problem

Two faults each destroyed a whole database in 0.1.0.

|Fault|Runs|Cause|
|---|---|---|
|Everything but the object store is killed during `gc` or after a flush, and etcd is restored|4 of 9|The previous manifest was deleted as soon as etcd had the next one. The backup was up to 200 ms older, and named it|
|The object store answers 404 for 45 s, with 30 s of retention|3 of 3|A repair took the 404 for a loss and rewound the shard. The controller had read the manifest before the rewind, and deleted the WAL|

The wrong guess behind the first was that a lagging backup loses only "the last moment". It loses whatever the last moment
made deletable. The cleanup model missed both, because it had one copy of etcd, and a durable LSN that only grew.

## The backup

|Option|Verdict|
|---|---|
|Delete after a fixed delay|Not built. An outage of the backup can outlast any delay, and `gc` would have to wait for it|
|Roll the records forward from a listing at the restore|Not built. A listing cannot tell a published manifest from a fenced owner's|
|Each deleter reads the latest backup|Not built. That is a listing and two reads for each flush|
|**A barrier through etcd**|Chosen. The deleter writes a request, and the uploader confirms the revision that it has stored|

Callers in one process share a request. Log servers answer a request after 2 to 6 s, because otherwise their journals
would fill while the controllers are down.

|Object|Deleted after|
|---|---|
|Manifests, runs, layers and orphans; archived WAL; a purged branch's objects|The barrier|
|Journal segments|The barrier. It precedes the reuse of the file, not the trim in memory: a restart trims to etcd's archive end at once, and must not wait for the object store|
|Unlogged snapshots, which a WAL record names|The archive has passed that record, and then the barrier|
|Hot sets, and uploads that were never recorded|At once. No record names them|

## The repair

A 404 now counts as a loss only if a listing agrees, another object is readable, and a second request fails too. A store
can be consistently wrong, so the repair must be harmless anyway. It first reads the WAL that it will need. A pin record
for that WAL would need an owner and a release, so the rewound manifest is the pin: its transaction rewrites the archive's
record, which the deleter read before the manifests and requires to be unchanged.

## Epochs that the backup missed

|Option|Verdict|
|---|---|
|Wait for the backup before an epoch's first commit|Not built. It adds an upload to each swap's pause, and stops failover while the object store is down|
|Log servers fsync the epoch records that they see|Not built. They learn them from a watch, which can lag as the backup does|
|**Rebuild the epochs from the chunks**|Chosen|

[metadata-backup.md](metadata-backup.md) rejected this, because a journal does not show which of two epochs with one number
was recorded. But it only has to show whose bytes they are. A writer's proposals all hold one byte string, and a new writer
sends chunks only once its start is final. Half of the nonce now identifies the writer, so no format changed. The epochs of
0.1.0 have no such tag, and a withdrawn proposal of theirs looks like a new writer.

The log servers are stopped during `metadata restore`, so it only marks each log. The first takeover does the search.

## Rolled-back disks

A takeover with two intact replicas costs nothing more. Any other asks the page servers, the agents and etcd for later
commits. Writing that showed another fault: after a forced recovery, a page server kept the lost WAL in memory, and the
next writer used the same LSNs. The shards now get a new generation.

## The bucket alone

It worked only if no manifest was ahead of the archive, which lags by up to 30 s. After a flush, the forced recovery was
refused, with no way to continue the branch. Rewinding the shard is impossible once `gc` has folded its runs. So a page
server now asks the log servers to archive, and waits for that, before it publishes.

## Verification

The `recovery` model has 50,089 states and no violation, and catches six seeded defects with traces of 1 to 10 steps.
The added time of `gc` and of a publication was not measured.

|Simulation|Seeds, all passed|
|---|---|
|`metadata-loss`, with two restores each|50|
|`not-found`|16|
|`hidden-layers`|20|

The first `hidden-layers` schedule passed but proved little: four seeds had one rewind. Caches hid the fault, and `gc`
folded the layers into a run that cannot be rebuilt. With page-server restarts and rare `gc`, 20 seeds have 65 rewinds.
They also reach the original race, in which cleanup deletes the WAL first; the rewind's publication is then refused.
