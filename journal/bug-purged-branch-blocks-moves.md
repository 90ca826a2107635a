# After a forced recovery during a move, `writes` could never move again

**Found by** a model-run test of the recovery procedures under load.

**Symptom.** Each later move exited with 1, because the log record of an earlier target did not exist.

**Cause.** The reverted move still had to fence its target, whose log had no quorum. The recovery then purged that branch, and the fence required its log.

**Fix.** A branch without a log counts as fenced, because no server can hold its lease. That also repairs an endpoint that is stuck already.

**Cost.** None.

**Tests.** `writes_can_move_after_loss_of_log_disks_during_its_move`, `writes_can_move_after_recovery_from_bucket_during_its_move` and
`reads_can_move_after_it_has_left_a_lost_branch`.
