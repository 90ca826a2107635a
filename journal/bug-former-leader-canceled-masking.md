# A former leader canceled its successor's masking

**Found by** a model-run test of the templates.

**Symptom.** After a pause of the leading controller, `template refresh` failed with "job was canceled".

**Cause.** The former leader called the agent for its own copy, and the agent took that for a restart of the same job. It could also delete its
successor's copy, or record an outcome, because both leaders' steps required only the operation's record.

**Fix.** Each execution of an operation first writes a claim, which its steps, its deletions and its outcome require. An execution that loses
its claim starts again after 1 s, unless its term has ended. The agent keys jobs by ID and branch, and a replaced attempt is `Unavailable`.

**Cost.** One etcd write before each operation, including a restore.

**Tests.** `masking_survives_resumed_former_leader`.
