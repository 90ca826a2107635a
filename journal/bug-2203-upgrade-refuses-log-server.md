# 2203: The upgrade refused the cluster's own log server

**Found by** a model-run test of the fix of [609](bug-609-cluster-identity.md), which caused it. A log server had held only test
branches, which were purged. It refused to start after the upgrade, and `cluster up` failed.

**Cause.** A journal without a cluster ID was accepted only if etcd knew its disk or one of its branches.

**Fix.** It is also accepted if etcd knows one of its databases, or has a node at this node's address. The address covers a
server whose databases were all purged. Another cluster's etcd names other hosts or ports.

**Cost.** None.

**Test.** `upgrade_accepts_journal_of_purged_branches`.
