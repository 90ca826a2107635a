# A forced swap rolled back busy transactions on reads

**Found by** a model-run test of earlier fixes.

**Symptom.** Transactions that ran queries of 3 ms got 40001 when `swap --force` rolled back an unrelated writer.

**Cause.** The gateway spared only a reader that could cross the switch at that instant, which excludes a request younger
than 10 ms.

**Fix.** It spares every transaction that can cross it after a wait, and decides again after each response.

The first version also spared a transaction on `reads` that the gateway itself had just made fail, whose client then got 25P02
and never 40001. The comparison of random sessions with stock found that.

**Cost.** The pause of a forced swap can last up to 1 s longer beside a young request with a cursor or several statements.

**Test.** `forced_swap_spares_transactions_on_reads`.
