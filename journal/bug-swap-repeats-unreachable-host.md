# Every swap chose the host that the primary could not reach

**Found by** a model-run test of partitions and wrong clocks.

**Symptom.** Three swaps timed out beside a healthy third host.

**Cause.** Only an error recorded a host's failure, and this swap ended as not ready.

**Fix.** A timeout with an unready replacement records it too.

**Cost.** For 60 s, the next swap prefers another host also if the replacement was only slow.

**Tests.** `repeated_swap_avoids_a_host_that_the_primary_cannot_reach`.
