# A canceled reversal ran again

**Found by** a model-run test of the reversals.

**Symptom.** After `job cancel`, the reversal's command reconnected, and the job started again and committed.

**Cause.** A retry submitted an operation again after any error, and only the agent remembered the cancellation, for 120 s and one server.

**Fix.** A cancellation is a [final outcome](bug-refused-request-ran-later.md), which lasts 24 hours.

**Cost.** One request record for each operation.

**Tests.** `canceled_job_does_not_run_again_after_swap` and `canceled_job_does_not_run_again_after_suspension_of_its_command`.
