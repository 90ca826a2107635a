# 501: A late status write left a branch unreachable

**Found by** a model-run test of partitions. After 10 s without etcd, TCP delivered an abandoned write of `Starting`, which
replaced `Running` for good.

**Cause.** Statuses were written without a condition, and only after a change.

**Fix.** Each write and deletion requires the revision of the previous one. After an error the agent repeats the write until
one succeeds, which fails every earlier request. The deletions at an agent's start are conditional too. The controllers'
records of copied logins got conditions with bug 302.

**Cost.** One read after a conflict.

**Test.** `late_status_write_keeps_server_routable`.
