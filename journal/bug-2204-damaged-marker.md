# 2204: A damaged `cluster-id` object kept log servers from restarting

**Found by** a model-run test of the fix of [609](bug-609-cluster-identity.md), which caused it. With one changed byte in the
marker, every restarted log server exited, so commits stopped.

**Cause.** A marker that did not parse was a fatal error. One with a changed digit would have been another cluster's.

**Fix.** The marker has a checksum, and a damaged one counts as absent. The node runs without the object store, reports that
fault, and logs the text to upload.

**Cost.** None.

**Tests.** `log_servers_restart_with_damaged_bucket_marker`, and `damaged_marker_is_never_another_marker`, which changes each bit.
