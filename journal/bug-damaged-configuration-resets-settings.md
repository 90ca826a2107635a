# A damaged configuration file reset settings without an error

**Found by** a model-written test that damages each kind of file of a running server.

**Symptom.** After `postgresql.conf` was truncated, a reload changed `timezone` from `Asia/Tokyo` to `GMT`. After `postgresql.auto.conf`
was truncated or deleted, the next `ALTER SYSTEM` removed the earlier settings from the branch for good.

**Cause.** PostgreSQL reads both files at each reload, and neither had a checksum.

**Fix.** Each ends with a checksum in a comment. The shim answers the `fopen` of a damaged or missing one with a syntax error, after which
PostgreSQL keeps all settings. It also refuses the rename with which `ALTER SYSTEM` would replace a damaged file.

|Option|Judgment|
|---|---|
|Fail `fopen`|PostgreSQL takes an unreadable `postgresql.auto.conf` for an empty one|
|A checksum in shared memory, as for `pg_internal.init`|A reload between the rename and the update would fail for a healthy file|
|A checksum in the file|Chosen|

**Cost.** Each process reads both files twice at a reload. An edit on the host no longer takes effect; no later server had it before either.
The WAL's copy of the file is unchanged.

**Tests.** `truncation_of_any_local_file_gives_no_wrong_result`, `deletion_of_any_local_file_gives_no_wrong_result` and
`each_changed_bit_and_each_truncation_is_detected`. Flipped bits and zeros in the 13 kinds of file gave only errors.
