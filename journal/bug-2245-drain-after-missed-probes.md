# 2245: A drain exited with 0 after a short pause of its agent

**Found by** a model-run test of the fix of [511](bug-511-drains.md). The agent returned with its reader, which the operator's stop then ended.

**Cause.** Replaced servers and imports were ignored as soon as the agent was unreachable.

**Fix.** They are ignored only once it has not answered for 10 s. A longer pause cannot be told from a lost host, which must stay removable.

**Cost.** The removal of an agent that has just died waits up to 10 s.

**Test.** `drain_waits_for_reader_after_agent_misses_probes`.
