# A slow promotion ended connections with an open batch or a long request

**Found by** a model-run test of the clients and connectors.

**Symptom.** If a promotion took over 1 s, a `Parse` with `Flush` and a query of 300 kB got 57P01, although neither had run.

**Cause.** After a failed restoration, the gateway took back only whole batches that were still in its buffer.

**Fix.** Until the restoration is answered, the gateway reads no more than its buffer retains. It takes back an open batch too, because that backend
is never used again.

**Cost.** The part of a request beyond 128 kB waits for the restoration's answer.

**Test.** `slow_promotion_keeps_connections`.
