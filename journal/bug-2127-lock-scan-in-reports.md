# Each statement of a transaction that has only read scans its locks

**Found by** a model-run test of the clients.

**Symptom.** In one run, `pg_dump` of 5,000 empty tables took 8.6 s through a gateway and 1.5 s directly. With 10,000 locks,
`SELECT 1` took 0.7-2.3 ms instead of 0.06 ms.

**Cause.** Each report of such a transaction lists its locks, to tell whether it can span a swap. Release cb91853 does so too.

**Not changed.** It costs only time. The scan could be skipped while the number of locks and the savepoints are unchanged.
