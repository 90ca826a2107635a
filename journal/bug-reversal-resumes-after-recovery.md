# A running reversal continued after a forced recovery

**Found by** a model-run test of the recovery procedures.

**Symptom.** The log disks were lost with a mistake's commit, while `revert --apply` ran. After `branch recover --accept-data-loss`, the job started again with the same XID and LSNs.
All 12 runs failed, but only because the new log had not reached those yet. The reversal of another commit follows from the code, and was not reproduced.

**Cause.** A job restarts after any loss of its server, and nothing compared the log's incarnation.

**Fix.** A job that commits rows records its source's incarnation with its request, and fails if that has changed before a call to a server.

**Cost.** One etcd write for each such job, and one read for each call. Not measured.

**Test.** `forced_recovery_ends_running_reversal`.
