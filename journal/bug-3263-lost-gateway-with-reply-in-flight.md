# 3263: Keepalives do not end a lost gateway's transaction that has a reply in flight (open)

**Found by** a model-run test of the fix for bug 2425. A swap with a timeout of 180 s was refused, and the backend kept its locks. With an idle
transaction, the swap succeeded after 75 s.

**Cause,** by reading. Linux sends no keepalives while data is unacknowledged. It retransmits for about 15 minutes instead.

**No fix was tried.** A default for `tcp_user_timeout` was rejected, because it also ends a healthy client that does not read its result for that
long. The agent could instead end a gateway's backend whose socket has retransmitted for 75 s. `swap --force` ends the transaction.

**Test.** `transaction_of_lost_gateway_ends_with_reply_in_flight` is expected to fail.
