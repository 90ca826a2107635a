# A forced swap rolled back short transactions of healthy gateways

**Found by** a model-run test of the fix of bug 3261, which had caused it.

**Symptom.** With one gateway paused in a write transaction, `swap --force --timeout 20s` gave 40001 to transactions on the other gateway
that were under 0.5 s old.

**Cause.** The swap repeats its pause until the timeout, and each attempt's drain got only the remaining time. The last one got none.

**Fix.** After an abandoned pause, each attempt of a forced swap gets the whole timeout for its drain.

**Cost.** Such a swap can take twice its timeout, if a long transaction begins during it.

**Test.** `forced_swap_beside_paused_gateway_lets_short_transactions_finish`.
