# 4061: A starting node exited on a transient error of etcd

**Found by** a model's reading of the start. A controller whose connection to etcd broke during its start exited with "etcd request
failed". A local cluster restarts no node.

**Cause.** A node waited for etcd only in its first request and its identity checks. The loads of its tables, the claim of its name and
its registration each had one attempt.

**Fix.** Each of those steps repeats after a retryable error (`retry_while_unavailable`). All are idempotent, or only take another number.

**Cost.** Without a timeout, it caused bug 4221.

**Test.** `nodes_start_despite_transient_etcd_errors`.
