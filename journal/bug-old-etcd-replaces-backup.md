# An old etcd snapshot became the latest metadata backup

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** A gateway and a controller with empty disks started on a snapshot with a raised revision. The next `metadata
restore` returned that state, and lost later commits.

**Cause.** The gateway's first write lifted `LAST_CHANGE_KEY` above the backup's revision, and nodes compared only the two
revisions.

**Fix.** A backup's name has its period, which a node checks like its own `etcd-position`. Until that has passed, the node
uploads no backup and does not verify its bucket. The period follows the nonce, where 0.2.0 ignores it.

**Cost.** If an old etcd has written the latest backup and the current disks return, the operator must delete that backup. A
backup of 0.2.0 is compared by its revision alone.

**Tests.** `restore_after_refused_etcd_snapshot_keeps_later_commits` and
`restore_after_refused_etcd_snapshot_names_no_deleted_object`.
