# Stopping a local node could kill an unrelated process

**Found by** reading, after a test of swaps failed once on a loaded machine with 32,768 process IDs.

**Symptom.** A standby's background writer got SIGKILL 0.3 s after its start, while other clusters were stopping. The kernel had killed no
process for lack of memory. The sender was not observed, so this bug is the likely cause, and not a proven one.

**Cause.** The stop checked once that the node's ID had not been reused. After the node's exit it listed the processes of that ID again,
and killed them.

**Fix.** Each listing is discarded if the process with that ID has another start time.

**Cost.** None measured.

**Test.** `tree_of_a_reused_id_is_empty` covers the check. No test forces the reuse during a stop.
