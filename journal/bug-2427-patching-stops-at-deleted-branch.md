# 2427: `swap --all` stopped at a branch that was deleted meanwhile

**Found by** a model-run test of swaps, which deleted a running test branch before its turn.

**Cause.** Every error for a name of the first listing stopped the run.

**Fix.** After an error the command looks the branch up, and skips it if it is gone. That also covers a deletion during its own swap, and a
missing `--to` node remains an error. Swaps run alone until one has succeeded. A listing omits a database that is deleted during it.

**Cost.** One request after each failed swap.

**Test.** `patching_continues_after_test_branch_is_deleted`.
