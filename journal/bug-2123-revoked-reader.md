# A deleted token's session kept reading on a replaced server

**Found by** a model-run test of the clients.

**Symptom.** A `REPEATABLE READ READ ONLY` transaction that had spanned a swap still read 20 s after `token delete`.

**Cause.** Only a branch's current server watched the token.

**Fix.** A replaced server watches it too, and stops when it is deleted or has expired.

**Cost.** That also ends an administrator's readers on that server.

**Test.** `token_deletion_ends_reader_on_replaced_server`.
