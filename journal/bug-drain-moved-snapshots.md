# A drain took a reversal's temporary branches away

**Found by** a model-run test of a lead: each part of the controller inferred a branch's purpose in its own way.

**Symptom.** If a transaction delayed production's swap, `revert` did not end during a drain of its host. It restarted every 60 s.

**Cause.** The drain swapped the job's snapshots to another host, and a job opens sessions only on its own. Only the check of pools knew that.

**Fix.** `get_purpose` decides for placement, drains and `server list`. A temporary branch stays on its host until its request deletes it, and `swap --all` does not see it.

**Cost.** A drain waits for a running `branch diff`, or for up to 6 minutes if its controller has died.

**Test.** `reversal_completes_while_drain_of_its_host_waits`.
