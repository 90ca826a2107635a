# A server on a port that no gateway reached was never replaced

**Found by** CI, as an intermittent failure of `cluster_works_without_each_link_of_the_gateway`: a read had no response after 50 s.

**Symptom.** That case cuts the gateway from a host's agent and from the port of its primary. All agents of a local cluster share one
address and one range of ports. So once that primary had moved, the restored server on the *healthy* host could get the same port, and its logins
waited without end. Repeating that cut gave 1 failure in 80, and the failed read's server had the blocked port. A firewall that
opens only a part of `server_ports`, or none on one host, has the same effect.

**Cause.** Only the agent's port was probed, and a gateway told nobody that it could not connect to a server.

**Fix.** Each gateway collects the addresses of its failed connections, and the leader fetches them once a second. It then has all gateways, and the
server's agent, connect to each. If only the agent can, for 10 s, a primary or a replica is replaced. The successor can be on the same host, where it gets
the next port. It must be on a host where a gateway reaches another server, so a fault that all servers share ends none.

|Option|Why not|
|---|---|
|Give the test's agents separate ports|It hides a path whose failure nobody reports|
|Probe every server each second|Each probe makes a postmaster fork|
|Record the fault for the whole host|One port would move all its servers, and in the failed run no usable host would remain|
|Also try a host without servers|My first version did. A model-run test of the fix blocked all ports: each move emptied a host, so the moves never ended, and open connections did|
|Trust the gateways alone|An overloaded postmaster's full backlog drops connections too|

**Cost.** One call to each gateway a second. A server stays if no other is reachable, as in a cluster with only one.

**Also seen.** With eight such cuts in a row, each following the primary within 5 s, a write waited for over 50 s in 4 of 8 runs, and in 1 of 4 without this fix.
That is the [backoff of repeated moves](failure-detection.md), which passes 10 s only at the fifth move. The case has two such cuts.

**Tests.** `restored_server_on_a_blocked_port_is_replaced` and `replica_on_a_blocked_port_is_replaced` fail without the fix.
`servers_stay_while_all_their_ports_are_blocked` guards its limit.
