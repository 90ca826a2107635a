# With one log server down, one slow clock dated commits early or stopped them

**Found by** a model-run test of recorded histories.

**Symptom.** A branch at a time had a commit that was sent 7 s later, if the primary shared a machine with the slow clock.
Otherwise no new server committed.

**Cause.** A writer took the earlier of two clocks.

**Fix.** Between two clocks that disagree, the median of up to five nodes outside their failure domains decides, for writers
and for the cluster's time. Accepting a stamp that agrees with either clock was rejected, because a primary can share the
wrong one.

**Cost.** If only two machines are left and their clocks disagree, commits wait until one is corrected. That includes a clock
that is ahead, which was harmless before, because nothing tells the two cases apart.

**Tests.** `branch_lacks_later_commit_of_machine_whose_clock_is_behind` and
`commits_continue_with_one_slow_clock_among_two_log_servers`.
