# Checking branch creation against cleanup

## Problem

The dangerous orders need one request delayed by seconds while a whole cleanup completes, or a crash between two given
writes. Cluster tests rarely produce them and cannot repeat them. The page store's model test ran neither the controller
nor the page server, and its seeds did not fix the order of its threads.

## Model check

One model with branches, owners and objects was not attempted. The two halves meet only in the merge that drops LSNs, so
each has its own model. "Unchanged since it was read" is a flag on the reader, not a revision, which keeps the state
space finite although a branch can be deleted and undeleted without limit.

|Model|Configuration|States|
|---|---|---|
|Pins|2 branches and a reader|63,424|
|Pins|3 branches|3,358,464|
|Objects|1 move, 3 uploads|887,046|
|Objects|2 moves, 2 uploads|855,424|
|Objects|1 split, 2 uploads|17,957|
|Objects, long run|1 move, 4 uploads|12,547,409|
|Objects, long run|1 split, 3 uploads|408,320|
|Objects, long run|A move and a split in either order, 2 uploads|536,076 and 169,928|

Three branches with a reader, and two moves with three uploads, ran out of memory at 24 and 14 GB and were dropped.

The check found no violation, and catches all 16 seeded defects with traces of 3 to 10 steps.

## How to run production code deterministically

|Option|Verdict|
|---|---|
|Traits for the clock, randomness, RPC, the log client and the merge threads|Not built. It changes five crates, and replaces the log client, whose archive searches are part of what cleanup can break|
|One paused Tokio runtime|Not built. Merges call `block_on` from blocking threads, which stops the paused clock, and a task cannot be killed or paused with its node|
|**Replace the C library's threads, futexes, clocks, randomness and sockets**|Chosen. About 700 lines, with `unsafe`, in a test executable. The services run unchanged, each with its own runtime, clock and threads|

A killed node runs no destructor, and a paused one fires its timers late, as in production. The first run gave identical
traces twice, although `foldhash` seeds itself from addresses. The costs are a process for each seed, about 4 s of CPU for
a virtual minute, and a dependence on how the code blocks: `rustix` needs its `use-libc` feature, and `pthread_join` had
to be added when the start state began to use scoped threads.

## Sensitivity

The first fault schedule drew everything at random, and passed. Seeded defects showed that this meant little:

|Defect|Seeds that caught it|
|---|---|
|Purge of an ancestor|40 of 40|
|Reader pins ignored|23 of 40|
|Fork points read before horizons|17 of 40|
|Unflushed WAL deleted|10 of 34|
|Publication without the generation|1 of 27|
|Creation without the horizon condition|0 of 32|

Under many faults `gc` completed only a few times in a run, and almost never within one delayed request. Delaying the
writes of one random table raised the last two to 5 of 40 and 0 of 40: cleanup writes the branch table too, so it was
delayed as well. Now a quarter of the seeds delay only API requests, and a quarter only manifests, with few other faults.
Of 32 seeds, 32, 23, 12, 5, 4 and 5 then caught the six defects, in the order of the table.

## Bugs found

|Bug|Frequency|Fix|
|---|---|---|
|With only two log servers answering and one of them a day slow, their lower median was the wrong clock. A valid past target was refused as being in the future|1 of 232 seeds|Two clocks that disagree give no time, and the request is retried|
|Lengthening the retention records where history starts. If that transaction was delayed by over a second, cleanup moved on under the old retention, and the first seconds of the promised range were gone|5 of 243 seeds, and none of about 540 before the schedule was aimed|The transaction conflicts with every horizon advance after it read the time|

Neither gave a wrong page. About a third of the first seeds did report one, but that was the oracle: the transaction that
closes an archived epoch also removes it, so the oracle never saw that epoch's end.

After both fixes, 2,364 seeds passed on three successive builds (918, 390 and 1,056), with
1,359,686 commits, 51,236 branches, 43,082 cleanups and 711,237 checked reads.

Resolving an open time is a seeded defect of the log's simulation. Here each fork is compared with the final log, which
would show it, but no defect is seeded for it.

## A crash of the simulator

One run died with SIGSEGV at a load average of 200, and left no kernel message. The simulator cached libc's addresses in `OnceLock`s. The first new
thread resolves `syscall` before it has its turn. If it is preempted there, its creator waits for that lock through the replaced `syscall`, which
needs the same lock, until the stack overflows. A preloaded `dlsym` that sleeps in the new thread gave the same signal, again without a kernel message.
With an atomic instead of the lock, the same run passes. No production code was involved.
