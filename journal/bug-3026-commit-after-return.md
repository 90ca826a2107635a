# 3026: A transaction that had outlasted a move of `writes` committed after the return, with used IDs

**Found by** a model-run test of returning endpoints. The transaction took IDs on the old branch while the new one issued the same.

**Cause.** A commit checked only the current fence, which the return lifts.

**Fix.** A server remembers the route version of its latest fence of all transactions. A transaction that was admitted under an earlier version
cannot commit a write.

**Cost.** A transaction that outlasts the timeout of a move that is then reverted also fails with 40001, as the manual says.

**Test.** `transaction_that_outlasts_move_commits_no_used_ids_after_return`.
