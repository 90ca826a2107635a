# Log servers with an empty `etcd-position` joined a restored copy of their cluster

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** They destroyed the original's unarchived WAL.

**Cause.** A file without a position counted as an absent one, which skips every check of a restored etcd.

**Fix.** The first position of each process is synced, and later ones overwrite it within a sector. A log server with a
damaged file refuses a restored etcd. An absent file is still the operator's consent. A second, synced file was rejected,
because upgraded nodes lack it.

**Cost.** One sync at each start.

**Tests.** `log_servers_without_etcd_position_keep_branch_that_copy_lacks`.
