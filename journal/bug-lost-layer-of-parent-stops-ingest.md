# A parent's lost layer stopped a branch's ingest

**Found by** a model-run test of page storage.

**Symptom.** After a page server's restart, a table that only the branch had written failed with 58030.

**Cause.** Only the last version of ingest's state in each run has a second copy. A branch read the version at its fork for
its first 64 MB of WAL.

**Fix.** A branch stores its own copy of that state with its first batch. Until that is flushed, it still depends on the
parent's layer.

**Cost.** Each branch with any WAL has one run in every shard, with its relation sizes.

**Tests.** `lost_layer_of_parent_stops_no_ingest_of_branch`.
