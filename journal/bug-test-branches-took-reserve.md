# Moving test branches took the reserved capacity

**Found by** a model-run stress test.

**Symptom.** After a host's loss or drain, production had no server for over 45 s, and restores were refused.

**Cause.** A test branch that moved could use the whole capacity of its new host.

**Fix.** It has the limit of a new test branch, except on its own host. Replacements in progress count, and a drain's concurrent swaps reserve their hosts. A lost
host's test branch that fits nowhere is fenced and loses its assignment.

**Cost.** A drain waits, and such a branch refuses connections, until test branches have capacity.

**Tests.** `production_fails_over_before_test_branches_fill_the_reserve`, and `restore_finds_reserved_capacity_after_` with `loss_of_host_with_test_branches` and `drain_of_host_with_test_branches`.
