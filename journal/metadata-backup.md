# Recovery after losing etcd

## Problem

etcd holds the only pointers to the data: epochs, archive roots and manifests. The obvious protection is a periodic
snapshot. But log servers trim WAL 3 s after a newer archive root is recorded, page servers delete layers that a newer
manifest dropped, and every swap opens an epoch that an older record does not know. A snapshot that is a minute old
points to deleted data, and silently cuts off later epochs.

## Options

|Option|Verdict|
|---|---|
|Periodic snapshots|Unsafe, as above.|
|Rebuild the records from object listings and the log servers' journals|Needs no backup of the storage pointers, but a journal does not show which of two epochs with one number was recorded, so it would guess. Branches and endpoints would still need a backup.|
|Write to the object store before each etcd transaction|Exact, but it puts an upload of at least 25 ms into every swap's pause and every branch creation.|
|Follow etcd's watch and upload after each change|Chosen. Nothing waits for it, and since no record changes once etcd is gone, a surviving controller ends with the final state.|

Only the last was built. Its gap is the loss of etcd together with all controllers, within one upload of a change.

Every controller uploads, not only the leader, because leadership needs etcd. Names sort by revision, so they need no
coordination. An upload holds only the keys that changed since that controller's last full backup: 10,000 branches would
otherwise cost an estimated 20 MB for each change.

## What it exposed

A log server discarded a branch's WAL once etcd had no record of the branch. Started on an empty etcd by mistake, it
would have discarded every unarchived commit before anybody could restore. A cluster record now proves that etcd is the
right one. Log servers require it before they discard, a restore writes it last, and controllers create it only if the
object store has no backup.
