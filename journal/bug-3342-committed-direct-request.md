# 3342: A direct request that had committed ended with 57P01

**Found by** a model-run test of requests with several transactions, when the log lost its quorum.

**Cause.** The shim replaced 57P01 with 08007 only in the messages to a gateway.

**Fix.** The filter of [bug 3341](bug-3341-retry-of-committed-request.md) covers every connection.

**Cost.** `pg_terminate_backend` gives such a request 08007 on a direct connection too, where stock PostgreSQL gives 57P01.

**Test.** `expired_lease_reports_no_committed_direct_request_as_failed`.
