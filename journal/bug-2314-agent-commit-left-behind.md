# 2314: A move reported a commit left behind on a branch that no client had used

**Found by** a model-run test of the role markers of bug 307, which made it common.

**Cause.** The count included the agent's own commits: markers, copies of logins and advances of sequences.

**Fix.** An ordinary transaction of the agent logs an empty summary, and the first shard does not count its commit.

**Cost.** One small WAL record for each such transaction. The chart of the commit rate leaves them out too.

**Test.** `move_counts_no_commit_on_unused_branch`.
