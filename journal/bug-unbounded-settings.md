# A connection's settings took unbounded memory in its gateway

**Found by** a model-run stress test.

**Symptom.** After five `set_config` calls of 100 MB, the gateway had 555 MB.

**Cause.** Only prepared statements had a limit.

**Fix.** No part of a report may exceed 64 MB. A larger one is not sent, and the connection no longer moves. A larger description of an open
transaction only makes a swap wait for that transaction. The reason reuses the variant for statements, which gateways of 0.2.0 decode.

**Cost.** Each changed part is measured once. A connection with over 64 MB of settings ends at a move.

**Test.** `settings_of_one_connection_take_bounded_gateway_memory`.
