# 3066: A new controller deleted the pin of a paused agent's report

**Found by** a model-run test of the fix of [2424](bug-2424-pin-of-paused-agent.md). The controller restarted while the agent of a
replaced server was paused for 7 s. Cleanup then deleted pages that a report on that server needed, and the report failed with 58030.

**Cause.** A node without a sample of its clock counted as silent for 10 s, also in a controller that had just started.

**Fix.** Such a node's silence counts from the controller's start. The drains of agents and gateways use the same function.

**Cost.** In a controller's first 10 s, the drain of a dead node waits for the rest of that time.

**Test.** `new_controller_keeps_pin_of_agent_that_misses_probes`.
