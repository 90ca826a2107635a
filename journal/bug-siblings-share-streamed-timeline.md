# A stock replica received two branches' WAL under one timeline number

**Found by** a model-run test of the [fix that gives a branch its own timeline](bug-stock-replica-mixes-branches.md).

**Symptom.** Without `archive_mode`, `writes` moved between two branches with one number, and its stock replica went on streaming.

**Cause.** A branch's first number follows from its ID, and a promotion takes the next one, so numbers are not unique.

**Fix.** Before an endpoint sends a timeline, in a stream or a base backup, the agent records in etcd which branch wrote last on it. Another history with that number is
refused. A start, a swap and a standing standby skip the recorded numbers, so one swap ends the refusal. The last writer also tells apart a parent and a child
that an earlier release left on one timeline.

|Rejected|Reason|
|---|---|
|Unique numbers from the database's counter, now that [gaps are harmless](bug-pg-receivewal-skips-history-files.md)|Each swap would skip one number for each test branch since the last: 12,000 at 400 a day and a monthly swap. Every read replica writes those files before it replays on, a failover writes them before its promotion, and a synchronous stock standby fetches them while commits wait. Databases without a physical consumer would pay that too|
|Refuse the move|Nothing can change the numbers in a branch's WAL, and a restore must not be refused|
|Refuse a stream that etcd has not recorded (the first version)|An outage of etcd would stop base backups, and the commits behind a synchronous standby. The cached record decides instead, and the write follows|
|Record every timeline that `writes` has served|It adds an etcd write to each swap, and refusals where no consumer has the first history|

**Limits.** Only what this release had sent was recorded, until [a later fix](bug-upgrade-leaves-timelines-unclaimed.md). A file-system copy between `pg_backup_start` and `pg_backup_stop`, or a base backup of a branch without an endpoint,
is recorded only when it first streams through one.

**Cost.** One etcd read for a branch's first start and for each standby. A timeline's first stream or base backup waits up to 2 s for etcd. After a collision, physical
consumers need a swap and a new base backup.

**Tests.** `stock_replica_gets_no_wal_of_sibling_with_its_timeline`, which replaces a case that required unique numbers, and `first_stock_replica_needs_no_etcd`.
