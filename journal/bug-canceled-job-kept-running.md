# A job that was reported as canceled committed

**Found by** a model-run test of the reversals.

**Symptom.** `job cancel` could not reach the agent. The job left `job list`, its command printed "canceled", and it then committed.

**Cause.** The outcome was recorded before the call to the agent, and nothing repeated that call.

**Fix.** The order is reversed (`job_cancellation.rs`). The agent confirms first, and refuses to start that job again. The outcome is then
recorded on the condition that the branch still has that server. A durable request to cancel, which the leader would pursue, was the other
option. It needs a further record and a watch for each job, and gives the same guarantee.

**Cost.** A job cannot be canceled while its agent is unreachable and its server is not replaced.

**Tests.** `job_that_is_reported_as_canceled_does_not_commit`.

**Failed attempt.** The first version compared the primary with the epoch's `writer`, which a handover keeps. So `job cancel` failed after any swap, as an
independent test found (`job_can_be_canceled_after_swap`). It now requires a running primary.
