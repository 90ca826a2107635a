# 4221: A gateway that lost etcd during its start delayed every login by 10 s

**Found by** a model-run test of the fix for bug 4061, which caused it.

**Cause.** The node had opened its ports, and then waited for etcd without a timeout. Clients skip only a closed port at once.

**Fix.** A node that has opened its ports retries each step for 10 s, and then exits. Its next start waits with closed ports.

**Cost.** Logins are still delayed for those 10 s. In a local cluster, such a node must be started again.

**Test.** `gateway_that_loses_etcd_during_its_start_stops_delaying_logins`.
