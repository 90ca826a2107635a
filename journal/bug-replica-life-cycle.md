# The controller kept useless replicas, and ended useful ones

**Found by** model-run tests of the replicas and of network partitions.

|Symptom|Cause|Fix|
|---|---|---|
|A replica that could not reach its primary, or that no gateway reached, stayed `serving`|Only the agent's status counted|A probe that times out without lag, or the host's fault, counts as a failure while the primary's host has neither problem|
|If only the controller could not reach a replica's host, its reports ended after 10 s|Missed probes ended the retirement|It lasts while the host answers a gateway|
|The idle stop of a branch ended the reports on its retiring replicas|Idleness counts only the primary's clients|A branch with a replica is not stopped|

The agent could have restarted a replica without a read index, but it cannot tell its own link from a lost primary, and would end idle transactions.

**Cost.** A retiring replica that only gateways reach stays for its whole hour. A branch runs until its last replica has retired.

**Tests.** `replica_that_cannot_reach_its_primary_is_replaced`, `replica_that_no_gateway_reaches_is_replaced`, `missed_probes_end_no_report_on_a_replica`,
`idle_stop_spares_report_on_retiring_replica`.
