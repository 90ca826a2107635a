# 1043: `metadata restore` failed for large records

**Found by** a model-run test of the operator's tools, with large access rules. etcd answered "request is too large".

**Cause.** A transaction had 64 records of any size.

**Fix.** It also ends at 1 MB, and has at least one record, which etcd has accepted before. **Cost.** None.

**Test.** `metadata_restore_succeeds_with_large_access_rules`.
