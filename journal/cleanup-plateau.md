# Does storage reach a plateau under branch churn?

The long form of the churn test creates 400 nested branches in 15 minutes, writes to each, and deletes most. The parent
rewrites its 20,000-row table about every 4 s, retention is 60 s, and only automatic cleanup runs. The machine was busy.

## First run: no plateau

Every sixteenth branch was permanent. The peaks of each third of the run were 54, 64 and 81 MB, against a limit of 1.25
between the last two.

The cause was the test, not a leak. A permanent branch pins a whole version of the table, and the means grew by 1.55 MB
for each new one. No correct system has a plateau while pins accumulate.

## Second run

All 27 permanent branches are created in the first third, so they also outlive the retention by more. The means of the
last two thirds were 77 and 76 MB. All surviving branches kept their checksums with erased caches. After their deletion
and `gc`, 28 objects with 6.7 MB remained, all of `main`, for a logical size of 25.8 MB.

An independent review confirmed the cause, but found the new test laxer: the pins had used most of the 25% of headroom,
which a leak could now take. The test therefore compares means, with a limit of 1.1. The samples of the first run give
1.24, and those of the second 0.99.

## What the short form found

`gc` failed with `fenced` when a branch was purged, or a shard moved, while it ran. The controller now repeats the call.

## The parent during churn

`benchmarks/branches.sh` creates about three branches a second, which is 600 times the expected rate, and runs `gc` back
to back. The parent's worst second was 89.5% with page caches in files and one WAL flush in flight. With caches in memory
and pipelined commits three runs gave 96.9%, 74.3% and 39%, in order of how long the machine waited for its host's
CPUs (9, 122 and 603 s). So the gain of those changes is not established, and the dip has not been profiled. The next
thing to try is a lower CPU and I/O priority for compaction.
