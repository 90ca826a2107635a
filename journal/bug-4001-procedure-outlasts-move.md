# 4001: A procedure committed an ID that another branch had issued

**Found by** a model's reading of the fix for [bug 3026](bug-3026-commit-after-return.md). After its `COMMIT`, a procedure took an ID while
`writes` was on another branch, and inserted it after the return.

**Cause.** Until the first statement after an internal commit, each check renewed the version under which the transaction counts as admitted.
PL/pgSQL's simple expressions are not statements.

**Fix.** Such a transaction keeps its earliest version. It also discards outdated sequence caches at its start, as a statement does, which has no case.

**Cost.** The procedure fails at its commit.

**Test.** `procedure_that_outlasts_move_commits_no_used_id_after_return`.
