# A drain ended a transaction that had spanned a swap

**Found by** a model-run test of the connectors.

**Symptom.** The connection got 57P01 between two statements.

**Cause.** A move checked for a drain without checking for an open transaction.

**Fix.** It checks only between transactions.

**Left.** If `reads` moves to another branch instead, such a transaction still ends with 57P01
(`endpoint_move_keeps_transaction_that_spans_swap`).

**Cost.** None.

**Tests.** `gateway_drain_keeps_transaction_that_spans_swap`.
