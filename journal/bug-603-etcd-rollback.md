# 603: A cluster started on an old state of etcd

**Found by** a model-run test of the operator's procedures. etcd got a disk from before a server's restart. The cluster
started without an error, and had 1,000 of 2,000 acknowledged rows.

**Cause.** The old record named an epoch that had since been closed, and the takeover ended the log there. The manual only
warned against etcd's snapshots.

**Fix.** Every transaction rewrites one key, whose revision is therefore the position in the cluster's history. Three
witnesses know a lower bound of it:

|Witness|Catches|
|---|---|
|The name of the latest backup|Nodes whose disks are new, or were rolled back with etcd's|
|A file in each data directory. Log servers watch the key, so theirs lags by about 20 ms|A state that is newer than the backup, and a start without the object store|
|Each process's memory. Every request to etcd is conditional on it|A rollback under running nodes|

A node that finds a lower position sets `is_rolled_back` in that etcd. Without the mark, a node with no evidence could raise
the revision past the others' bounds. A running node then treats etcd as unreachable and does not exit, because servers
keep committing in that state, and log servers still have to upload their copy. The recovery is that of a lost etcd.

**Rejected.**

|Option|Reason|
|---|---|
|Compare etcd's own revision|`etcdutl snapshot restore --bump-revision` raises it, and so does any other user of etcd|
|Compare only the count of restores besides the revision|Two restores of one backup have the same count, so the second would look like a rollback. Each now has a nonce|
|Search the log servers for later epochs at every start|Every start would need all log servers, and it finds no lost branch or deleted layer|

**Not covered.** A node with no evidence that starts first, while the backup is unreachable or older than the snapshot, can
write until the position passes the others' bounds. For that it must run alone for about as long as the snapshot is old.

**Cost.** One more key in each transaction and each read, and one more read for each watch. Not measured.

**Tests.** `old_etcd_snapshot_loses_no_commit_silently`; `bucket_reveals_old_etcd_to_new_nodes`,
`log_server_reveals_etcd_that_is_newer_than_the_backup` and `running_nodes_refuse_old_etcd`, which also run the recovery; and
`second_restore_of_one_backup_is_no_rollback`.
