# 3261: A forced swap ended the transaction of an unreachable gateway before its timeout

**Found by** a model-run test of the fix for bug 2425. With a gateway paused, `swap --force --timeout 120s` finished after 0.5 s, and the
`COMMIT` got 57P01.

**Cause.** The drain waits only for transactions that gateways report. A forced attempt ended the others in its first pause.

**Fix.** Until the timeout, a forced attempt that finds such a transaction resumes the clients, as an ordinary one does. The controller
always makes an attempt that reaches the timeout, and that one ends the transaction.

**Cost.** Such a swap takes its whole timeout (10 s by default), with a short pause about once a second.

**Tests.** `forced_swap_gives_transaction_of_paused_gateway_its_timeout` and `forced_swap_ends_transaction_of_paused_gateway_at_its_timeout`.
