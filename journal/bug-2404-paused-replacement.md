# 2404: A replaced host took its name from a silent replacement

**Found by** a model-run test of the fix of [2222](bug-2222-rebooted-host.md). The old host booted while its replacement was paused.
The replacement then exited and refused to restart. The same happened if both hosts lost power and the old one booted first.

**Cause.** A probe's timeout counted as proof that no replacement existed.

**Fix.** There is no probe. A data directory records the number of its last claim, and a node is replaced if etcd has a later claim
from another address. That answers both objections of 2222. A restored etcd has a lower number, so it locks out no later directory.
An intact disk returns at the same address as before, and otherwise after the operator deletes the file `replaced`.

**Cost.** One `fsync` at each start. An old host no longer takes over by itself when its replacement is gone.

**Tests.** `rebooted_host_does_not_end_its_paused_replacement` and `replaced_host_that_boots_first_does_not_lock_out_its_replacement`.
