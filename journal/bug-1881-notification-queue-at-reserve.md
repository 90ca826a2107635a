# A notification queue that had reached the disk's reserve never shrank

**Found by** an independent model-run test of the fix for bug 1802. After the listener had left, `NOTIFY` and production's temporary
tables on that host kept failing. A listener that committed instead was disconnected.

**Cause.** The reserve refused every write that extended the queue's files. Its buffers were all dirty pages beyond the files' ends,
and reading or truncating the queue must write one first. Also, PostgreSQL truncates the queue only after it has grown.

**Fix.** Only a process that is adding notifications is refused; it alone holds `NotifyQueueLock` during a write. Other processes
can write at most `notify_buffers` pages. While the disk is at its reserve, the agent has the queue truncated every 5 s.

**Cost.** One `statvfs` for each server every 5 s.

**Tests.** The cases `notification_queue_recovers_from_disk_reserve` and `listener_receives_notification_queue_at_disk_reserve`.
