# An old etcd was accepted if the object store started late

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** After a power failure took etcd's last seconds, a table had 1,000 of 2,000 rows, without an error.

**Cause.** Nodes started without the backup's revision, and had written past it when the store answered. A takeover used the
lost epoch's number again.

**Fix.** A starting log server refuses an etcd that lacks a writer of its journal, because a writer sends chunks only once it
is recorded. The later comparison with the backup uses its period. We rejected a comparison with etcd's revision at the
node's start, because a healthy cluster's backup soon exceeds that.

**Cost.** None. The journal's check skips a log that has had a forced recovery, after which a returning server can have
unknown epochs.

**Tests.** `old_etcd_is_refused_after_start_without_object_store`.
