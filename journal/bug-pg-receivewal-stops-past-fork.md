# `pg_receivewal` stops after a move of `writes` (open)

**Found by** a model-run test of the recovery procedures, with a restore under traffic. The second row came from the analysis of a fix, and was then reproduced.

|Move|Error, every 5 s|
|---|---|
|To a branch that forked before the consumer's current segment|`requested starting point ... is not in this server's history`|
|Back to the parent, without `archive_mode`|`starting timeline ... is not present in the server`|

**Cause.** It asks for the timeline of its newest segment file, at that segment. A stock server answers in the same way after a fork.

**Rejected by analysis.** The client accepts a next timeline that begins before its position, so the shim could answer the first request with an empty copy and the fork's LSN.
But the directory would then have the child's history files, while its newest segment can still be the parent's. If `writes` returned then, the client would stream the parent
without an error, and recovery would silently follow the child's higher timeline. That replaces an error with lost commits.

A safe fix also needs a swap above every streamed timeline at each return, as `archive_mode` has. That ends connections, so it was not added without a test by others.
The shim would also have to tell `pg_receivewal` from a stock replica, which must keep the error.

**Tests.** `pg_receivewal_follows_writes_to_branch_from_earlier_segment` and `recovery_from_wal_of_pg_receivewal_continues_after_return_of_writes` are expected to fail.
