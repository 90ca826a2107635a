# A timeout did not end the wait for another session's read of an SLRU segment

**Found by** a model-run test of the computes.

**Symptom.** While the page servers paused, a query with a `statement_timeout` of 2 s ended after 15 s.

**Cause.** The first reader of a segment waits for a page server inside PostgreSQL's SLRU read. A reader of another page waited for its `flock`.
A reader of the same page waits for a lightweight lock, with interrupts held.

**Fix.** The wait for the `flock` polls, and ends at a cancellation. For the same page, the shim replaces `sem_wait`. The loader publishes
its lock's address. An interrupted waiter removes itself from that lock's queue, and raises the loader's error. That needs one constant that is private to
`lwlock.c`, the queue's spinlock, which is the same in 18.0, 18.3 and 18.7. These options were read from PostgreSQL's source, not built:

|Option|Why not|
|---|---|
|Wake the waiter with the public `LWLockUpdateVar`|It cannot tell that from a release, after which it must retry the lock, or later waiters are never woken|
|The first reader releases the lock while it waits|A waiter then takes the read for failed, and gives its buffer to another page|
|The first reader fails once a waiter is cancelled|It fails a query that has no timeout|
|Load all segments after the start|It only shortens the window, and commit timestamps can have 20 GB|

**Cost.** A waiter notices the end of the load up to an eighth of its wait later. A wait for another lightweight lock that the loader holds, such as a
heap page's, still ends only with the load.

**Tests.** `statement_timeout_ends_wait_for_other_page_of_status_file`, `statement_timeout_ends_wait_for_shared_status_file`,
`interrupts_end_only_their_own_waits_for_shared_status_file`.
