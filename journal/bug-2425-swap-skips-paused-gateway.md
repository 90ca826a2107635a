# 2425: A swap ended the write transaction of a paused gateway, and did not list it

**Found by** a model-run test of swaps. The gateway paused for 6 s while the swap waited for its transaction. The swap exited with 0 and
no ended connection, and the `COMMIT` got 57P01.

**Cause.** Only gateways reported open transactions, and an attempt left out each gateway that had missed its probes.

**Fix.** While a gateway is unreachable, the old server's agent looks in the pause for backends of the cluster's gateways that have an
XID and that no gateway has reported. The swap then resumes the clients and tries again, until its timeout. `--force` ends and lists them.
The shim marks those backends in shared memory, because `pg_stat_activity` shows them like direct connections, which a swap does not await.
Servers now send TCP keepalives after 30 s, so that the transactions of a lost machine do not block swaps for two hours.

|Rejected option|Reason|
|---|---|
|Keep calling a gateway for 10 s after its last probe|A longer pause has the same effect, and every dead gateway would delay swaps|
|Wait for every backend with an XID|Steady writes on direct connections would prevent swaps for as long as any gateway is down|

**Cost.** One query in the pause, only while a gateway is unreachable. A gateway that is cut off from the controllers and keeps serving writes
can make a swap time out. A paused local gateway is not awaited, as its page says.

**Tests.** `swap_waits_for_transaction_on_gateway_that_misses_probes` and `swap_names_transaction_of_unreachable_gateway`. No test covers the keepalives.
