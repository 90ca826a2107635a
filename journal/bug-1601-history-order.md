# 1601: A standby that reads only the archive stopped at a swap

**Found by** reading PostgreSQL's `rescanLatestTimeLine` for bug 705, and then reproduced.

**Cause.** The history files of numbers that test branches had taken were archived in ascending order. A standby that
polled in between chose one of them as its target, and refused the real timeline for not being its child.

**Fix.** They are archived in descending order. Recovery probes consecutive numbers, so it sees none until it sees all.

**Cost.** A field in the archiving record.

**Test.** `archive_only_standby_follows_a_swap_after_test_branches`.
