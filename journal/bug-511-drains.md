# 511: A drain returned while its node had work, and two drains removed a role's last node

**Found by** model-run tests of consensus and of the operator's tools. Stopping a drained agent ended a `pg_dump`-style reader, or
failed an import. Concurrent drains of both gateways refused every login.

**Cause.** Only primaries and standbys counted as work. Peers were counted in a cache, and were no condition of the transaction.

**Fix.** A drain also waits for replacements, for servers that still have a status, and for imports, and reads them from etcd. A swap
or an import commits only if its node is not draining. A drain's transaction requires the peers that it needs to be unchanged. It fails
if the node is undrained meanwhile; it used to exit with 0.

We rejected refusing the drain of an import's agent, because that would keep its servers on a host that must be emptied.

**Cost.** An agent's drain takes 3.5 s longer, which is how long a replaced server stays. An import blocks it until the cutover.

**Tests.** `drain_waits_for_reader_on_replaced_server`, `import_survives_the_removal_of_its_agent`, `concurrent_drains_keep_one_gateway`
and `drain_waits_for_replacement_and_fails_after_undrain`.
