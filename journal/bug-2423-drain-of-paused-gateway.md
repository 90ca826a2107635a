# A gateway's drain succeeded during a pause of 6 s, with a transaction open

**Found by** an independent model-run test of the fixes for swaps and drains. It is bug 2245 for gateways.

**Cause.** An unreachable gateway counted as having no clients.

**Fix.** It counts as running until it has been silent for 10 s, as an agent does.

**Cost.** Draining or removing a gateway that has just died waits up to 10 s.

**Tests.** The case `drain_waits_for_transaction_after_gateway_misses_probes`.
