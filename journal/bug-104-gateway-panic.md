# A refusal in a twice-moved transaction stopped the gateway

**Found by** a model-run test of the clients.

**Symptom.** The gateway aborted with all its connections, without any fault.

**Cause.** The position at which a batch's responses start belonged to the connection, but is an offset in one backend's
stream. A moved transaction kept the old backend's.

**Fix.** The position is now a field of the backend, set at each of its `ReadyForQuery` messages. A panic in a connection's
task also closes only that connection; any other still stops the node.

**Cost.** None known.

**Tests.** `gateway_survives_refusal_in_twice_moved_transaction`. No test causes a panic in a connection, because no input
is known that does.
