# 3028: A subscriber silently skipped commits after `writes` returned

**Found by** a model-run test of the clients. `writes` moved, and the subscription was set up again under its name. That branch logged
20 MB, and `writes` returned. The subscriber reconnected without an error, and lacked every commit until the first branch passed that LSN.

**Cause.** The first branch still had the slot. A logical `START_REPLICATION` names no timeline, so PostgreSQL accepted the other
branch's LSN as the position.

**Fix.** A move of `writes` drops the target's unused logical slots whose names the source has too. The consumer then fails until it is
set up again, as after any other move. A slot whose consumer was left alone has no counterpart, and continues.

Refusing a position beyond the end of the WAL was rejected: the subscriber retries, and is accepted once the branch has passed it.

**Still open.** The move reads only the source's own server. It misses the slot if `writes` returns through a third branch that lacks
it, or if a temporary branch stands in for that server. A fix would record each branch's slot names in etcd, beside their pin. It was
not attempted.

**Cost.** One query in each pass of a move, and one call if the source has logical slots. A move that is reverted afterwards does not
bring the target's slot back.

**Tests.** `subscriber_skips_no_commit_silently_when_writes_returns` and `untouched_subscriber_continues_when_writes_returns`.
`subscriber_skips_no_commit_silently_when_writes_returns_through_third_branch` shows the open part, and is expected to fail.
