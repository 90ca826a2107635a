# A replica's request was repeated after it had written a file

**Found by** a model's reading of the fix for repeated `dblink` requests.

**Symptom.** After a crash of the replica, a C function's file had two lines, and a parallel worker's `dblink_exec` had inserted two rows.

**Cause.** A backend announced only its own sockets and `COPY` to its gateway. A worker has no connection to it.

**Fix.** Opening a file outside the data directory for writing, removing or renaming one, and starting a program or a thread are announced too.
A worker asks its leader with a notice, and waits for a flag in shared memory. Announcing the load of any unknown library was rejected, because one
preloaded extension would end all repetition.

**Cost.** Such a session's requests are no longer repeated.

**Tests.** `request_that_wrote_a_file_is_not_repeated_after_replica_crash`, `request_that_ran_a_program_is_not_repeated_after_replica_crash`,
`request_whose_worker_connected_is_not_repeated_after_replica_crash`.
