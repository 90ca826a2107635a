# A replica refused every query of `pg_sequences`

**Found by** a model-run test of reported faults.

**Cause.** The view calls `pg_sequence_last_value`, which a replica refuses. It is volatile, so the planner keeps it although no query column uses it.

**Fix.** A replica's planner sees that function as stable. Returning null instead would claim that the sequence is unused.

**Cost.** One cache lookup for each plan.

**Tests.** `replica_lists_sequences_without_their_positions`.
