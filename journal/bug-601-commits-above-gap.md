# 601: A server acknowledged commits above lost WAL

**Found by** model-run tests of storage, of consensus and of the operator's tools. One log server was down during some
commits, and the other two got empty disks while PostgreSQL kept running. It continued on the new disks. After a restart of
the page servers the branch never started again, and `branch recover` did not help.

**Cause.** The writer closed its epoch at its own committed position, without asking whether a server still had that WAL.
A takeover and `branch recover` looked only at the open epoch.

**Fix.** One check, in `client/missing_wal.rs`: some replica must confirm each unarchived epoch up to its end.

- A writer runs it before it opens or replaces an epoch, and every second while an earlier epoch is unarchived. The last
  covers a loss of servers that the open epoch does not use.
- It includes the ancestors' logs up to the forks. A child had the same bug with its parent's WAL.
- The writer keeps the unarchived WAL that fewer than three servers have, up to 64 MB, and resends it. The reported
  scenario therefore loses nothing.
- `branch recover` ends the log at the first gap, also in a closed epoch. An empty epoch uses up the later epochs' numbers,
  which the servers have sealed.

A clean stop still records the writer's committed position when that WAL is missing. The record is then the evidence that
stops the next writer. Only etcd's archive record and the replicas' answers decide about a gap, never the object store's.

**Not saved: what only a page server holds.** It keeps page deltas of its own shard, not WAL bytes, so it cannot fill the
log. Publishing its layers above a gap would break searches by time, slots and the repair of damaged layers.

**A regression of the first version,** found by a model-run fuzzer. While the object store was down, one server missed a
commit, a second lost its disk, and the third was killed. The writer stopped although two servers ran, because only the archive
restored a closed epoch's redundancy. A server now also copies what its replica of such an epoch lacks from the others.

That was not enough; bug-1821-missed-wal.md has the rest.

**A window that the periodic check left.** If the servers of an earlier, unarchived epoch were lost while the open epoch used others,
the writer committed for 1 to 11 s, until its next check failed. `branch recover` discarded those commits.

While such an epoch exists, also in an ancestor, a commit now waits for one of its holders to answer a request that was sent after the
append. One request covers all WAL that was appended before it, and it overlaps the replicas' disk writes. A commit whose request was
answered just before the disks failed is still lost, like every earlier one. If no holder confirms and etcd is unreachable, the writer
cannot know whether the WAL is archived, and commits continue as before.

The first version asked all holders each time. With one of them paused, the agent had 2,900 to 4,600 open files instead of 82. It now
asks the best holder, and the others only after 20 ms. Single inserts in that state, on an overloaded machine:

|Version|Median latency of each run|
|---|---|
|No wait|0.95, 0.93, 0.87 ms|
|All holders, alternating with the first row|0.80, 1.11, 1.55 ms|
|Best holder, with 78 open files|1.09 ms|

**Cost.** A start reads one more record, and asks the log servers about unarchived epochs, in parallel with the takeover. A
branch commits nothing while no holder of its earlier unarchived WAL answers, although the page servers could still serve it. A writer
with a failed replica holds its unarchived WAL in memory. Until a fork point or a closed epoch is archived, normally within 30 s, each
group of commits costs one more request. In one run of a model-run test, with 4 ms links and 8 clients, throughput was about 23% lower for
20 s after a restore, and the longest stall under faults of the log was 0.37 s against 0.16 s.

**Tests.** `writer_does_not_continue_after_lost_wal`, `branch_is_recoverable_when_its_server_outlives_two_log_disks`,
`commits_after_loss_of_two_log_disks_are_readable`, `no_commit_follows_the_loss_of_an_earlier_epochs_disks`,
`commits_continue_with_two_log_servers_after_a_missed_commit_is_copied`,
and `crates/log/src/tests/lost_wal.rs`.
