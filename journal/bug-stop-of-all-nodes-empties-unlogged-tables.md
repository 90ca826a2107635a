# Stopping all nodes at once emptied unlogged tables

**Found by** a model-run test of the operator's procedures.

**Cause.** The procedures said "stop all nodes" without an order. An agent's clean stop needs the log servers and page servers, which exit first.

**Fix.** The operations guide gives the order, and the agent's systemd unit is ordered after those two on its host. Nothing enforces the order among hosts.

**Test.** None is added. With that order, the finder's control kept all 1,000 rows, also without etcd. The unit's order was not run.
