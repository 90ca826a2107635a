# After the upgrade, the first stream of a shared timeline decided its history

**Found by** a model-run test of the [refusal of a second history](bug-siblings-share-streamed-timeline.md), and by that fix's review.

**Symptom.** Branches of 0.2.0 share their parents' timelines, and a stock replica of `writes` was down during the upgrade.

|Next event|Result|
|---|---|
|A base backup through another branch's endpoint|`writes` refused its replica, although it had never moved|
|A move of `writes` to such a branch|The replica received that branch's WAL after the other's|

**Cause.** 0.2.0 recorded no stream, and a missing record counted as no consumer. One claim also bound all endpoints.

**Fix.** Each endpoint has its own claims, and a stream claims its timeline for all endpoints of the branch. Another endpoint's claim counts only after a move,
because only then can a consumer of that history use this endpoint. A server's start claims its branch's timelines for each endpoint that has no entry yet,
unless the database has no other branch.

|Rejected|Reason|
|---|---|
|Only claims by endpoint|A base backup through a read-only endpoint could continue through `writes` after two moves|
|Claim the timelines at every start|It adds an etcd write and an entry to each swap|

**Cost.** One etcd write in the background for each endpoint. After the upgrade and a move to a branch that 0.2.0 started, a physical consumer needs a swap of that branch,
also if it is the first.

**Tests.** `stock_replica_of_writes_survives_backup_of_other_branch_after_upgrade`, `stock_replica_from_before_upgrade_gets_no_wal_of_other_branch`, and a unit test of the claims.
