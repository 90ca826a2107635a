# 602: WAL that `branch recover` discarded lived on

**Found by** model-run tests of storage, of consensus and of the operator's tools. After `branch recover`, a standby's local
versions hid new commits, a page server's ingest stopped, a subscriber skipped rows, the user's archive kept the lost commits,
an undeleted branch had its parent's later commits, and restores were refused.

**Cause.** The next writer uses the lost LSNs again. Only page servers that had ingested them were told.

**Fix.** The log's record has an incarnation: a count of forced recoveries, and the LSN at which the last one ended the log.
Earlier records have none, which reads as 0.

|Holder of a position|What happens|
|---|---|
|Subscriptions to the log|They fail at a new incarnation, also with batches in their queue|
|Page servers and replicas|They always take new generations: once before the recovery, which waits for them, and once in its transaction|
|Local versions, standbys|Their subscriptions fail. A start or a failover also compares their incarnation with a linearizable read|
|A log server's archiver|Its compare-and-swap requires the incarnation that it read the WAL in|
|Slots|The first start deletes them with one record|
|Stock replicas, `pg_receivewal`|The first start begins a timeline, also without an archiver|
|`archive_command`|The transaction lowers the cursor and removes the pending lost segments|
|Horizons|They advance only to archived LSNs. Lowering one would invalidate the limits that page servers have cached|
|Deleted descendants|Their undelete window ends, so they are purged|
|A branch that is being created|A log server must confirm its fork's WAL, and the recovery conflicts with its transaction|

Slots are dropped, not invalidated, because one record does that atomically. The first start is recognized by its LSN, and
its records are one chunk, so a crash cannot separate them.

**A page server that missed the recovery.** At first, one that was unreachable meanwhile could answer from discarded WAL between
its return and its next event from etcd. A recovery raises the lowest generation in the shard map, so an agent now reads that map
linearizably beside each start state, and puts the generation into the credential of the server and of its own readers. A page
server refuses such a connection until it has applied that map. One check per connection covers owners, replicas and the ancestors'
logs, where an incarnation in each read would cover only the branch's own log. Waiting for every page server during the recovery was
rejected, because a lost host would block it. `server_with_an_older_shard_map_than_its_client_refuses_it` tests the refusal; no
case delays a whole page server through a recovery.

**Cost.** Every forced recovery drops the slots, because it cannot know what consumers have received. It restarts the ingest of
all branches of the database. An archive upload reads one more record. A fork in unarchived WAL takes one more round trip.
A horizon waits for the object store. A start reads the shard map, in parallel with its state.

**Tests.** `restore_ignores_local_versions_of_discarded_wal`, `page_server_discards_prefetched_wal_after_recover`,
`subscriber_receives_commits_after_branch_recover`, `stock_replica_detects_the_fork_of_branch_recover`,
`archive_has_commits_after_branch_recover`, `undeleted_branch_has_no_commit_from_after_its_fork`,
`undelete_refuses_branch_of_discarded_wal`, `restore_and_swap_work_after_branch_recover_with_a_short_retention`.
