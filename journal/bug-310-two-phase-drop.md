# 310: A two-phase `DROP TABLE` blocked the restored table and the move of `writes`

**Found by** model-run tests of the incident runbook and of client histories. After `restore --before-xid`, the runbook's
`SELECT count(*)` never answered. A move of `writes` failed after 46 s with a lock timeout.

**Cause.** Both start a branch just before `COMMIT PREPARED`. The transaction is prepared there, with its exclusive locks.

**Fix.** `restore` and `branch create` with `--before-xid` ask the first shard whether that transaction is prepared at the
fork, and roll it back on the new branch before they return or route. Its coordinator could otherwise commit it again. The
question is needed because an XID that is not yet assigned at the fork can later belong to another transaction. Other prepared
transactions stay. The temporary branches of a move roll back all of theirs.

Forking before the `PREPARE` was rejected, because the branch would lack the commits between the two phases.

**Cost.** One more call to the first shard, beside the server's start. `branch create` starts the server if it has to roll back.

**Tests.** `reads_answer_after_restore_before_two_phase_drop`, `writes_move_after_two_phase_drop` and
`branch_before_two_phase_commit_keeps_only_other_prepared_transactions`.
