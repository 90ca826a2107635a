# A primary that no gateway reached never moved

**Found by** a model-run test of partitions and wrong clocks.

**Symptom.** The database stayed down, and a restore routed reads to such a host.

**Cause.** The gateways' path was probed only for a host that missed the controllers' probes.

**Fix.** The leader has a gateway probe each compute host once a second, and the others only if that fails. Three failures of
all gateways record the fault `UnreachableFromGateways`. The host is then the last choice, and its servers move after 10 s if
another host has no such fault.

**Cost.** One probe for each host and second. Only the agent's port is probed.

**Tests.** `primary_that_no_gateway_reaches_is_replaced` and `restore_routes_no_reads_to_a_host_that_no_gateway_reaches`.
