# A time before a reset gave other rows

**Found by** a model-run test of the control plane.

**Symptom.** After `branch reset` or `--replace`, `--at T` on that name gave the parent's rows, or those of an earlier rewind, with exit code 0.

**Cause.** The name resolved to the current branch, whose ancestry lacks the one that had the name at T.

**Fix.** `reassigned_names.rs` resolves such a target on the earlier branch too, and refuses it unless both have the same last commit. So a repeated
rewind to one time keeps working. Inherited XIDs and LSNs are compared in the same way. We rejected forking from the earlier branch: it can be
unmasked, or belong to another token.

**Cost.** A new refusal, also for a time whose branch is purged.

**Tests.** `second_rewind_of_test_branch_has_commits_before_its_target` and `restore_of_test_branch_to_before_its_reset_has_its_commits`.
