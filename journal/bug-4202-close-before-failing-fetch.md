# 4202: A `Close` is lost if the fetch behind it fails on a replaced server (open)

**Found by** a model-run test of the fix for bug 4121. The statement was prepared before the swap. Reusing its name gives 42P05.

**Cause,** by reading. The gateway repeats a `Close` on the new server only if the old server reports that the name is gone, and a failed
transaction reports no state.

**No fix was built.** Repeating every such `Close` would instead lose a statement that the same batch has prepared again.

**Test.** `old_statement_closes_before_failing_remote_fetch` is expected to fail.
