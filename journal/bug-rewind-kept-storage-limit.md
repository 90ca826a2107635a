# A rewind did not end the storage limit

**Found by** a model-run test of the control plane.

**Symptom.** After `branch create --replace --from` itself at a time before a large write, a token's branch still refused writes.

**Cause.** All objects of an ancestor counted, also those after the last fork from it.

**Fix.** A deleted ancestor counts by the share of its WAL that precedes the last fork. That ends with its undelete window, as for other deleted branches,
which are freed then. This one is not, so a permanent exemption would let repeated rewinds store 1,000 times the limit.

**Cost.** One read of etcd for each such ancestor in each pass. The share is an estimate.

**Test.** `rewind_to_before_large_write_ends_storage_limit`.
