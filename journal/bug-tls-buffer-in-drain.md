# A drain cut off the end of a result over TLS

**Found by** a model-run test of the clients.

**Symptom.** A slow reader lost the last 64 kB of a committed statement's result, with no error.

**Cause.** Bytes in the TLS buffer counted as delivered, so the session was evicted as idle.

**Fix.** A session is idle, closed or moved only once that buffer is flushed.

**Cost.** A slow TLS reader delays its own move, as one without TLS does.

**Test.** `gateway_drain_delivers_whole_result_over_tls`.
