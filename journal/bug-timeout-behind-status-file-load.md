# A timeout did not end the wait for another session's read of an SLRU segment

**Found by** a model-run test of the computes.

**Symptom.** While the page servers paused, a query with a `statement_timeout` of 2 s ended after 15 s.

**Cause.** The first reader of a segment waits for a page server inside PostgreSQL's SLRU read. A reader of another page waited for its `flock`.
A reader of the same page waits for a lightweight lock, with interrupts held.

**Fix.** The wait for the `flock` polls, and ends at a cancellation. The wait for the same page is still open. These options were read from
PostgreSQL's source, not built:

|Option|Why not|
|---|---|
|Raise the error from `sem_wait`|The process must first leave the lock's queue, whose flags and functions are private to `lwlock.c`|
|The first reader releases the lock while it waits|A waiter then takes the read for failed, and gives its buffer to another page|
|The first reader fails once a waiter is cancelled|It fails a query that has no timeout|
|Load all segments after the start|It only shortens the window, and commit timestamps can have 20 GB|

**Cost.** A waiter notices the end of the load up to an eighth of its wait later.

**Tests.** `statement_timeout_ends_wait_for_other_page_of_status_file`. `statement_timeout_ends_wait_for_shared_status_file` still fails.
