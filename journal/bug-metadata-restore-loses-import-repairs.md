# A restore of etcd lost an import's repairs

**Found by** a model-run test of the operator's tools.

**Symptom.** After `metadata restore` and a cutover, a sequence in a database that the source had copied issued an ID again.

**Cause.** The follower recorded a repair in etcd before it appended the WAL that needed it. The log kept that WAL through
the restore, and the backup lacked the repair.

**Fix.** The follower waits for a metadata backup between the two steps. It also waits at a connection's start if anything is
recorded, because an earlier connection can have ended during its wait.

**Cost.** An import that has repairs stops following while metadata backups fail.

**Tests.** `cutover_repairs_copied_database_after_metadata_restore`.
