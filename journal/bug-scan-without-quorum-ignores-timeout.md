# Without a log quorum, a scan ignored `statement_timeout`

**Found by** a model-run test of the compute. A timeout of 11 s ended the read after 31 s, when the quorum returned.

**Cause.** An evicted page is fetched at the WAL position of its write. The read waited for that position's commit as a commit
does, without any interrupt.

**Fix.** That wait now ends on a cancellation, as the wait for a page server does. It first waits for the lease, because without
pipelining PostgreSQL's own flush waits for the quorum. In that mode, a read that begins before the lease expires still cannot be
cancelled.

**Cost.** None.

**Tests.** `statement_timeout_ends_scan_without_quorum`.
