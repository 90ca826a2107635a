# No login completed while the database `postgres` was locked

**Found by** a model-run test of the compute. A login to another database took 10.8 s during `CREATE DATABASE ... TEMPLATE
postgres`.

**Cause.** Each login needs a verifier from the agent's shared session, which logged in to `postgres` and waited for its lock.

**Fix.** After 0.5 s that session is also opened in `template1`, and the first login to finish is used.

**Cost.** While `postgres` is locked, a login can take 0.5 s more.

**Tests.** `login_succeeds_while_database_postgres_is_copied`.
