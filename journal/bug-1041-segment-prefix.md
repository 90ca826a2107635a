# 1041: The archive got a segment that began with zeros

**Found by** a model-run test of the operator's tools. After a restore inside the retention, stock recovery ended without an
error at the start of the fork's segment.

**Cause.** Cleanup kept WAL from the horizon on, but the new branch archives the whole segment of its fork. WAL senders
delivered the same zeros to a consumer without a slot.

**Fix.** Cleanup keeps the horizon's whole segment, for the production branch also in its ancestors' logs.

For a fork that is older than the retention, the manual still requires a new base backup, and the archiver logs the segment.
Omitting it was rejected: recovery would read the parent's copy, which continues past the fork.

The simulation's logs had few segments, so this rule stopped nearly all their deletions, and a seeded defect went unnoticed.
At first a switch let the simulation delete up to the horizon, so it did not run the rule. Now 5% of its transactions begin a new
segment instead. Of the seeds 0 to 29, three catch `delete-unflushed-wal`, against two with the switch. Keeping segments only with `archive_mode`
was rejected, because a WAL receiver without a slot needs them too.

**Cost.** Up to one segment for each branch. A former production branch keeps its later WAL until its successor's horizon
has left its first segment.

**Tests.** `base_backup_recovers_after_restore_in_segment_older_than_retention` and
`wal_receiver_keeps_segment_older_than_retention`.
