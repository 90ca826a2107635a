# 4221: A gateway that lost etcd during its start delayed every login by 10 s

**Found by** a model-run test of the fix for bug 4061, which caused it.

**Cause.** The node had opened its ports, and then waited for etcd without a timeout. Clients skip only a closed port at once.

**First fix.** A node that had opened its ports retried each step for 10 s, and then exited. Of 140 nodes that started together on six
cores, 73 exited.

**Fix.** A node binds its ports at once, listens only when its service can answer, and waits for etcd without a limit. The gateway at first
registered its socket with Tokio before `listen`. Tokio kept the hangup event of that state, and `accept` then spun without yielding.

**Tests.** `gateway_that_loses_etcd_during_its_start_stops_delaying_logins` and `starting_node_outlasts_stalled_etcd`.
