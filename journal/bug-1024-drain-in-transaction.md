# A drain ended a transaction that had spanned a swap

**Found by** a model-run test of the connectors.

**Symptom.** The connection got 57P01 between two statements.

**Cause.** A move checked for a drain without checking for an open transaction.

**Fix.** It checks only between transactions.

If `reads` moved to another branch instead, the transaction ended too, because it followed its endpoint. Now it follows its
branch, whose new server admits it with its old route version. A local gateway gets no login there, and uses the backend that
holds the transaction's locks.

**Cost.** None.

**Tests.** `gateway_drain_keeps_transaction_that_spans_swap`, `endpoint_move_keeps_transaction_that_spans_swap`,
`transaction_that_spans_swap_finishes_on_its_branch` and `transaction_of_local_gateway_that_spans_swap_finishes_on_its_branch`.
