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

Only the last was built.

Every controller uploads, not only the leader, because leadership needs etcd. Names sort by revision, so they need no
coordination. An upload holds only the keys that changed since that controller's last full backup: 10,000 branches would
otherwise cost an estimated 20 MB for each change.

## What it exposed

A log server discarded a branch's WAL once etcd had no record of the branch. Started on an empty etcd by mistake, it
would have discarded every unarchived commit before anybody could restore. A cluster record now proves that etcd is the
right one. Log servers require it before they discard, a restore writes it last, and controllers create it only if the
object store has no backup.

## Controllers die with etcd

The first version left one gap, which looked improbable: etcd and all controllers lost within one upload of a change. That
was a wrong guess. The deployment guide puts controllers on etcd's machines, so losing both is the usual way to lose etcd.
With 300 databases that each archive every 30 s, some record changes ten times a second. And the loss was not bounded by
that moment: a writer whose new epoch missed the backup keeps committing for as long as the outage lasts.

|Option|Verdict|
|---|---|
|Each node uploads its own recent transactions when it loses etcd|Exact for epochs, but the union is not a prefix of etcd's history: an epoch could arrive without its branch.|
|Log servers upload after each change too|Multiplies uploads by the number of log servers, for a case that almost never occurs.|
|Log servers follow etcd, and upload only when their watch fails|Chosen. It costs a watch and a copy in memory. Commits stop without log servers, so if none outlives etcd, the loss is bounded by the last moment.|

A cluster test kills the controllers, forces new epochs, and then erases etcd. What remains is the instant between etcd's
reply to a transaction and its delivery to any watcher.

Reading the uploader again showed a second fault. A process that was cut off for an hour, and then uploaded its old state,
deleted every older backup, which can include the base of the latest one. Now only the writer of the latest state deletes.

The remaining instant turned out to lose whole databases; see [deletion-barrier.md](deletion-barrier.md).
