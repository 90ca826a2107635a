# 2201: A restored etcd did not search log servers that its backup lacked

**Found by** a model-run test of the fix of [604](bug-604-branch-without-backup.md). While backups failed, three log servers were
added and the old ones drained. A branch committed on the new ones, and etcd was lost. After the restore it started with
1,000 of 2,000 rows and no error.

**Cause.** The search for missed epochs asks the log servers that the restored etcd knows. Nothing kept a writer from using
one that the backup lacked.

**Fix.** A log server with a new name registers as unreachable, and serves only once the backup has that record. It uploads the
backup itself, because a new cluster's controllers can start later. A record in etcd marks the unfinished wait, so it survives a
crash. A known name waits for nothing, also with an empty disk.

**Rejected.** A server that answers probes while it waits would count as a target of a drain.

**Cost.** While uploads fail, a log server can be restarted or replaced under its name, but not added.

**Test.** `restored_etcd_waits_for_log_servers_that_its_backup_lacks`. It required the new servers to be reachable during the
outage. If they are not, it now requires that commits continue, that a drain is refused, and that they join afterwards.
