# An XID from before a reset meant another transaction

**Found by** a model-run test of the control plane, as the remainder of [the bug with times](bug-past-target-on-reassigned-name.md).

**Symptom.** After `branch reset`, `--before-xid`, `--at-lsn` and `revert --xid` with a value of the earlier branch selected the new branch's own transaction, with exit code 0.

**Cause.** Only inherited values were compared with the predecessors', because no syntax could select the current branch after a refusal.

**Fix.** Every XID and LSN is compared. `NAME@ID` now also selects a live branch, and skips the comparison. The refusal and `history` print it.
If the predecessors that can differ are purged or more than 8, the target is refused without a comparison. Before, only the last four counted.

An independent test showed that the first version also refused the XIDs of a branch under its new name from `undelete --as`. Its deleted predecessors no longer count there.

**Cost.** A new refusal for most of a reset branch's own XIDs and LSNs under its plain name, until the reset leaves the retention.

**Tests.** `xid_and_lsn_from_before_reset_select_no_other_state` and `undeleted_branch_accepts_its_own_xid_under_new_name`.
