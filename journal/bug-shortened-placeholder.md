# A shortened placeholder lost committed rows

**Found by** a model-run test of the compute. After a truncation of its placeholder, a table of 50,000 rows answered with none. One
`INSERT` initialized block 0 again in storage, and 49,843 rows remained.

**Cause.** PostgreSQL measures a relation with `lseek`, which the shim did not intercept, so the local disk alone decided the size.
Unlogged and temporary relations, the shared placeholder of virtual segments and the placeholders of status files had the same trust.

**Fix.** Shared memory has a lower bound of each such file's size (`compute-shared/src/local_files/sizes.rs`). `lseek`, `stat`,
`open` and each access check it. A short or missing placeholder restarts the server. A swap or a stop passes on the lost pages of an
unlogged file as invalid ones.

|Option|Judgment|
|---|---|
|The size in an extended attribute|Not built: a system call for each measurement, on the disk that is in doubt|
|An exact size|Not built: the file and the copy change in two steps, which would need a lock across both. A longer file only adds empty pages|
|A lower bound in the checksum table|Chosen. It rises after growth and falls before a truncation|

The planner measures every table, so a fingerprint of the last verified size avoids the table's lock.

**Cost.** One more `stat` for each opened relation file, and up to 528 bytes of memory for each used file. Not benchmarked.

**Tests.** `shortened_placeholder_loses_no_committed_row`, `shortened_files_are_corruption`.
