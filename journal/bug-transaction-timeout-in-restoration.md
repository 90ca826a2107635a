# The wait for a promotion counted toward `transaction_timeout`

**Found by** a model-run test of the clients.

**Symptom.** A held `SELECT 1` got `FATAL` 25P04 during a slow promotion.

**Cause.** The restoration waits inside a transaction of its own, and disabled only `statement_timeout`.

**Fix.** The restoration and each warming step disable `transaction_timeout` too, unless they continue the client's transaction. It costs nothing.

**Test.** `wait_for_promotion_does_not_count_toward_transaction_timeout`.
