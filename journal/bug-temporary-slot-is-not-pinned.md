# A persistent copy of a temporary slot lost its WAL

**Found by** a model-run test of the operator's tools.

**Symptom.** After `pg_copy_logical_replication_slot` and a swap, decoding failed for good with 58P01.

**Cause.** Only persistent slots were pinned, so cleanup deleted the WAL that a temporary slot held on the server's disk. The
same applied to a slot that was still being created.

**Fix.** Every slot's state file counts for the pin.

**Cost.** A temporary slot keeps WAL in the bucket. If its server stops first, that lasts until the branch's next start or
its deletion.

**Tests.** `copy_of_temporary_slot_keeps_its_changes_across_a_swap`.
