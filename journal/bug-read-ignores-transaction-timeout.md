# `transaction_timeout` did not end a read that waited for a page server

**Found by** a model-run test of the compute. A timeout of 2 s ended the transaction after 15 s.

**Cause.** Each wait had its own list of interrupts, and this one lacked `TransactionTimeoutPending`.

**Fix.** `find_pending_interrupt` returns the pending interrupt with its SQLSTATE, for both the wait and its error.

**Cost.** None.

**Tests.** `transaction_timeout_ends_read_that_waits_for_page_servers`.
