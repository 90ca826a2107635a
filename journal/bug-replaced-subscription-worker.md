# A subscription's worker on a replaced server hangs a report and keeps the publisher's slot

**Found by** a model-run test of the clients and connectors.

**Symptom.** A `REPEATABLE READ READ ONLY` transaction spans a swap of a subscriber, and the publisher then updates a row whose pages the old
server has not cached. The transaction's next read of that table never returns. The subscription also stalls on the new server with "slot is active".

**Cause.** A released server's commits are lost, so `may_send` keeps its workers from confirming changes. It refused every socket of such a worker,
including those to page servers. The worker retried its read without limit while it owned the buffer's I/O, for which every reader of the page waits.
Nothing ended the worker either: `terminate_other_clients` selected only connections with a client address, and libpq defers the error of a failed write.

**Fix.** `may_send` refuses a worker only the sockets that it created without a permit, which include all of libpq's. `terminate_other_clients` also
ends the workers. One that the launcher restarts cannot send its startup packet, so it gets no slot. Refusing its connection as well would add nothing.

**Cost.** The old server fetches pages for changes that it cannot commit, until the worker's first commit fails.

**Tests.** `report_finishes_on_replaced_server_of_subscriber` and `subscription_continues_after_swap_beside_report`. Both sides' replication timeouts
are off in them, so only the worker's end frees the slot.
