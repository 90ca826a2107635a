# With one of three controllers, restarted log servers filled their journals with archived WAL

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** Commits stopped after 40 MB with journals of 64 MB.

**Cause.** A log server recycled nothing until a quorum of controllers had verified its bucket.

**Fix.** The rule moved from recycling to its cause: an unverified server drops no epoch and no branch that etcd lacks, and
recycles what an `ArchiveRecord` covers. The quorum rule is unchanged.

**Cost.** None.

**Tests.** `commits_continue_after_log_server_restarts_with_one_of_three_controllers`.
