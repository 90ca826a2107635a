# Damage that no page read found was never repaired

**Found by** a model-run test of page storage. A merge that read a corrupt layer retried for ever, `gc` waited for that merge, and
cleanup then deleted the WAL for a rebuild. `--before-xid` failed on a missing layer without starting a repair. After a child's
repair, its parent's waited 10 minutes.

**Cause.** Only four callers passed their errors to the repair, and each verification of an intact branch suppressed the next.

**Fix.**

- The page store reports damage itself, where it confirms corruption: in every read, merge, cleanup and orphan scan. That covers
  the history index and the imager. The owner's preload reports a missing object too.
- Such a report is not suppressed by an earlier verification. It waits only for a delay that doubles while the branch proves intact.
- A `RepairRecord` stops the deletion of the branch's WAL from the start of a verification to its end. A new owner of the shard
  continues from it, and a retryable failure is retried without a new error.
- A cleanup that needs the inputs of a merge which has failed on damage returns that error. The merge ends when the repair discards
  its input.

A replica's errors still go no further than its client, which then asks the owner. A standby's local versions and a secondary's
mirror are copies that nothing is rebuilt from.

At first a split dropped the `RepairRecord`, so the WAL could expire before the halves found the damage again. Each half now
inherits the record, as it does the manifest, and adds itself to it when it has finished. The last one deletes it
(`halves_of_a_split_shard_finish_its_repair`).

**Cost.** Two etcd writes for each verification. `gc` fails while a repair is due.

**Tests.** The cases `layer_that_fails_compaction_is_rebuilt`, `layer_that_fails_xid_target_is_rebuilt` and
`layer_is_rebuilt_after_repair_of_child_branch`, `a_compaction_reports_damage_and_blocks_no_cleanup`, and the end of
`a_repair_and_the_deletion_of_its_wal_never_both_succeed`.
