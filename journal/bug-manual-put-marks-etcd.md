# A start after `etcdctl put` marked a healthy etcd as rolled back

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** A page server that started just after the documented repair of a record set `is_rolled_back`, and every node
refused etcd.

**Cause.** The backup took the revision of any put. A manual one does not write `LAST_CHANGE_KEY`, so the backup seemed newer
than etcd.

**Fix.** The backup's revision advances only with that key, and other writes count like deletions. A request keeps its own
revision: that key is a transaction's last put, so the backup's revision is still the previous one when the request is seen.

**Cost.** None.

**Tests.** `start_after_manual_put_does_not_mark_current_etcd` and `sequence_has_only_revisions_of_the_last_change_key`.
