# A restored branch lost commits silently, although its agent's disk had the evidence

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** A branch started during an object-store outage, and etcd and the log disks were lost. It returned without its
commits and without an error.

**Cause.** A takeover asked the agents only about the writer of the backup's open epoch.

**Fix.** The recovery of a restored log asks every agent for its commit file, whichever writer saved it. The file now has the
log's incarnation, because a forced recovery can have discarded its LSN.

**Cost.** After a restore, branches wait up to 10 s for an agent that does not answer.

**Tests.** `restore_reports_missed_epoch_that_the_agent_has_recorded`.
