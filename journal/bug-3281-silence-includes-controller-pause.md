# A resumed controller took a briefly paused node for a dead one

**Found by** a model-run test of the fix of bug 3066.

**Symptom.** After a controller's pause of 11 s, a node's pause of 7 s made it delete a report's pin (58030), and end a gateway's drain
with a transaction open.

**Cause.** A node's silence was the age of its last answer, which includes any time in which the controller sent no probe.

**Fix.** Silence counts from the first probe that failed after the last answer. That also covers a new controller. A pause that begins after
that probe still counts, until the next probe succeeds.

**Cost.** None.

**Tests.** `resumed_controller_keeps_pin_of_agent_that_misses_probes` and `resumed_controller_waits_for_transaction_on_draining_gateway`.
