# The test of early lock release after a swap timed out once

**Found by** continuous integration, in `swaps_keep_every_update_of_a_hot_row`.

**Symptom.** After two swaps the test paused two log servers and expected a queued update to reach its commit. Nothing answered
for 300 s. The run kept no record of what the sessions awaited.

**Cause.** Not confirmed: the timeout did not repeat. A trace of every suspension and flush in this test showed one thing that a swap adds.
The standby's WAL receiver loads `libpqwalreceiver`, which is not a contained library, and so suspends early release until the process has
exited. A promotion waits only until the receiver reports its end in shared memory. A commit that meets the suspension waits for the quorum
with its locks, which is safe, but gives this symptom.

**Attempts that did not show it.**

|Attempt|Runs|
|---|---|
|The test itself, beside other load|over 400|
|The final check repeated on one server|1,600 checks|
|A delay of 0.3–16 s after the pause|11|
|A full page, with warm and cold caches|12|
|A WAL segment that ends during the check|14|
|A checkpoint, a reload or a task of the agent during the pause|8|

A concurrent commit with an XID and no WAL does give the symptom, because it suspends pipelining. The trace showed none.

**Fix.** A WAL receiver reads no rows, so it suspends nothing. After a timeout the test reports each process's wait event. Its
assertions and limits are unchanged.

**Cost.** None.

**Test.** None fails without the change.
