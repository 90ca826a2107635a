# Commits never resumed after log servers restarted with full disks

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** With the object store back, each takeover failed with `No space left on device`.

**Cause.** A restarted replica does not know what is committed, so it archived nothing. Only a takeover ended that, and it
needed space for a copy.

**Fix.** Such a replica asks the agents for the writer's last commit, and archives up to it. We rejected a reserve file,
because the tail has no small bound, and archiving up to the second-longest replica, because a concurrent takeover can record
an earlier end.

**Cost.** One call to each agent every 5 s for each open epoch from before the restart. It does not help if the writer's host
has lost its disk too.

**Tests.** `commits_resume_after_restart_of_log_servers_with_full_disks`.
