# A short pause of an agent deleted the pin of a report on its replaced server

**Found by** an independent model-run test of the fixes for swaps and drains. After the next cleanup, the report failed with
58030.

**Cause.** The controller deleted the pin as soon as the node was unreachable.

**Fix.** It keeps the pin until the node has been silent for 10 s. After a longer pause, a report that outlasts the retention
still fails.

**Cost.** A dead host's pin lasts 10 s longer.

**Tests.** The case `cleanup_spares_report_after_its_agent_misses_probes`.
