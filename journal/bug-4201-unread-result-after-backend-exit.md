# 4201: A finished result was cut off when its backend exited before the client read it

**Found by** a model-run test of the fix for bug 3263, which caused it. After a swap, a direct client that had paused for 12 s got 126 of 500 rows.

**Cause,** inferred from the timing. Linux resets a closed socket whose peer has a full window once the interval of its probes reaches the
maximum, which that fix had lowered to 6 s.

**Fix.** Only the connections of gateways get the limit, and a backend removes it when it exits. The removal alone failed the case, probably
because a swap ends direct backends without their exit callbacks.

**Cost.** A lost direct client with a reply in flight keeps its locks for 15 minutes, as on a stock server. A swap does not wait for it.

**Test.** `delayed_reader_gets_result_after_backend_exit`.
