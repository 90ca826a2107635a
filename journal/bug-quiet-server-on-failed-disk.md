# A quiet server stayed on a disk that fails every read

**Found by** a model-run recorder of client histories. Every login hung or failed for over 30 s beside healthy hosts.

**Cause.** Only a failed write of WAL ended a server, and no client could log in to write.

**Fix.** While its host reports a disk fault, the agent reads a file that every login needs, and ends the server after EIO. A
login as the probe was not built: it also fails on a disk that is only full, where a restart would empty the unlogged tables.

**Cost.** None on a healthy host.

**Tests.** `idle_primary_leaves_host_whose_disk_has_failed`, `reads_avoid_idle_replica_whose_disk_has_failed`.
