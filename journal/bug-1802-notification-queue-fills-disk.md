# A test branch's notification queue filled the disk and crashed production

**Found by** an independent model-run test of the fix for bug 515. Behind a listener that was idle in a transaction, `pg_notify/`
grew until production on that host failed to write its WAL.

**Cause.** The reserve exempted every SLRU, because a failed write of most of them stops the server.

**Fix.** The queue stops growing at half of the reserve. A healthy queue writes pages too, so the whole reserve would fail
production's notifications whenever another server's table had reached it.

**Cost.** `NOTIFY` fails at half of the reserve. The first version kept such a queue from shrinking
(bug-1881-notification-queue-at-reserve.md).

**Tests.** The case `notification_queue_leaves_disk_reserve`.
