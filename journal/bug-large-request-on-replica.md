# A large read ended its connection when its replica refused it

**Found by** a model-run test of the replicas.

**Symptom.** A query of 289 kB got 57P01 after 1 s of a failover. A shorter one waited and succeeded.

**Cause.** A replica refuses a request after 1 s so that the gateway repeats it, but the gateway had retained only 128 kB.

**Fix.** On a replica, the buffer grows to 16 MB until the answer, within 256 MB for the whole gateway. A longer wait in the replica was rejected,
because it covers neither a crash nor a failover of over 10 s.

**Cost.** That memory. A request beyond these limits still ends its connection with 57P01.

**Test.** `large_request_on_replica_waits_for_failover`.
