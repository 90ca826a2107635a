# A job's branches outlived `metadata restore`

**Found by** a model-run test of the operator's procedures.

**Symptom.** After the loss of etcd during a reversal, its `job-*` branches and their servers stayed for two days.

**Cause.** The restore deletes the operation that would have deleted them, and removed only temporary branches without a name.

**Fix.** It also deletes a branch whose name has the ID of an operation in the backup, unless someone has protected it, removed its TTL or routed an endpoint to it.

**Cost.** None.

**Test.** `metadata_restore_leaves_no_job_branch`.

A model-run test showed that the first version also deleted a user's `job-ID-copy`. The name must now end in a number, as a job's does.
