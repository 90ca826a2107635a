# 3223: The first move of `writes` to a branch dropped a slot that was created there

**Found by** a model-run test of the fix of bug 3028, which caused it. A slot was created on a new branch under the name that it has on
main, to capture every commit from the move on. The move dropped it without a warning.

**Cause.** The drop of stale slots did not ask whether `writes` had ever pointed to the target.

**Fix.** Only a return drops slots. A new branch inherits none, so each of its slots was created on purpose.

**Cost.** As before that fix, a consumer that is not set up again can resume such a slot at the previous branch's LSN, and skip commits.
docs/replication.md requires the new set-up. A refusal of the move was rejected, because it would forbid the only way to capture every commit.

**Test.** `first_move_of_writes_keeps_slot_that_was_created_on_its_target`.
