# A statement that began to write late ignored the storage limit

**Found by** a model-run test of the test branches.

**Symptom.** A statement that first waited for a lock was still writing 22 s after its token had exceeded the limit.

**Cause.** Writers were ended once, 5 s after that.

**Fix.** They are ended every 5 s while the limit is exceeded.

**Cost.** One query in 5 s on such a server.

**Tests.** `storage_limit_ends_statement_that_writes_late`.
