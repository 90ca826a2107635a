# A canceled job's statement kept its locks

**Found by** a model-run test of table restores.

**Symptom.** After `job cancel` had succeeded, the job's `ALTER SEQUENCE` stayed in the lock queue, and blocked production's inserts.

**Cause.** Cancellation dropped the job's clients, but a connection stays open while a request is unanswered.

**Fix.** A job records the PID and start time of each session on its branch. When it fails or is canceled, it terminates them and waits until
they are gone. Closing the sockets would also end them, but `job cancel` could not tell when.

**Cost.** One query for each such session.

**Tests.** `canceled_reversal_of_truncation_releases_its_locks`.
