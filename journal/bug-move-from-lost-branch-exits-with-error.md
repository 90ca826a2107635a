# A forced move from a lost branch exited with 1, although the route had changed

**Found by** a model-run test of the recovery procedures.

**Symptom.** `endpoint set --force` from a branch that forks from lost WAL to one that is not its ancestor failed after about a minute, with "no safe quorum of log servers".

**Cause.** The fence of the previous branch needs that branch's log.

**Fix.** A forced move succeeds with a warning if only that fence is missing, every log server has confirmed the loss, and no reachable agent has a writer with a lease.
The endpoint's record still lists the branch as unfenced, so the controllers repeat the fence until the recovery purges it.

**Rejected without a trial.** Counting such a branch as fenced: it would also apply without `--force`, and end the attempts.

**Cost.** The command still waits for the first attempt. Until the purge, the new branch of `writes` runs no subscription and no `archive_command`, as before.

**Tests.** `reads_leaves_lost_branch_for_unrelated_one_without_error` and `writes_leaves_lost_branch_for_unrelated_one_without_error`.
