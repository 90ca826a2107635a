# 4062: `swap --all --postgres` set the installation before any swap had succeeded

**Found by** a model's reading of the command. All listed branches were deleted during the run, and another server started. The command
stopped at that server's swap, but new databases already used the installation.

**Cause.** The end of the list counted as an accepted first swap.

**Fix.** The command then lists the servers again, and swaps one first. If none runs, it still sets the installation once each agent has
checked it, as it would have after the deletions. Otherwise it would exit with 0 and leave the stopped branches unpatched.

**Cost.** One more listing in that case.

**Test.** `patching_sets_no_installation_before_a_swap_has_succeeded`.
