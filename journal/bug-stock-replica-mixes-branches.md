# A stock replica mixed two branches

**Found by** a model-run test of the clients.

**Symptom.** Without `archive_mode`, a replica of `writes` continued with a restored branch's WAL, and kept the mistake's pages.

**Cause.** A branch stayed on its parent's timeline, and each promotion took the next number. A replica has no other way to tell two histories apart.

**Fix.** Every branch's first start and every promotion takes a number from the database's counter, as with an archiver. A read replica
takes one at its failover, and writes an alias for each skipped number. A later first archiver sends no history file of the earlier numbers.

|Rejected|Reason|
|---|---|
|A new timeline only when `writes` arrives|The branch's WAL since its fork would be on the shared timeline, and a replica would stream it|
|A number only for the first start|A swap of the parent would take the child's number|
|A large range for each branch, without etcd|A replica fetches, and an archiver sends, a history file for every number in between|

**Cost.** One etcd read in each start, and one write for a first start, a standby or a replica's failover. After a swap, a stock replica fetches one small
file for each branch that has started since the previous swap. Branches that an earlier release started keep their shared numbers.

**Tests.** `stock_replica_does_not_mix_two_branches_after_restore` and `no_two_branches_write_on_one_timeline`.
