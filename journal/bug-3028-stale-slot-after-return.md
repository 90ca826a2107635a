# 3028: A subscriber silently skipped commits after `writes` returned

**Found by** a model-run test of the clients. `writes` moved, and the subscription was set up again under its name. That branch logged
20 MB, and `writes` returned. The subscriber reconnected without an error, and lacked every commit until the first branch passed that LSN.

**Cause.** The first branch still had the slot. A logical `START_REPLICATION` names no timeline, so PostgreSQL accepted the other
branch's LSN as the position.

**Fix.** A move of `writes` drops the target's unused logical slots whose names the source, or any target in between, has too. The consumer then fails until it is
set up again, as after any other move. A slot whose consumer was left alone has no counterpart, and continues.

Refusing a position beyond the end of the WAL was rejected: the subscriber retries, and is accepted once the branch has passed it.

The first version asked only the source's server, and missed a return through a third branch. Each branch's slot names are now in etcd,
beside their pin. A purge deleted that record, and a forced move skipped the step if it could not read the source. Both were found by
reading, and then reproduced. A purge now keeps the names of a branch that `writes` has left, and such a forced move drops the slots by
the recorded names, which trail the server by up to 500 ms. If that fails too, its warning says so. An earlier release recorded no names, so a
return through a branch that it purged, or that still has its pin, drops every unused logical slot.
A model-run test of upgrades showed the loss with such a pin (4143). No case in the suite covers that rule.

**Cost.** One query in each pass of a move, and one call if the source has logical slots. A move that is reverted afterwards does not
bring the target's slot back. Each purged branch of `writes` keeps one small record until its database is purged. A forced move whose
second pass fails can hold writes for 5 s more.

**Tests.** `subscriber_skips_no_commit_silently_when_writes_returns` and `untouched_subscriber_continues_when_writes_returns`.
`subscriber_skips_no_commit_silently_when_writes_returns_through_third_branch` covers the third branch,
`subscriber_skips_no_commit_silently_when_writes_returns_through_purged_branch` the purge, and
`subscriber_skips_no_commit_silently_after_forced_return_from_unreadable_branch` the forced move.
