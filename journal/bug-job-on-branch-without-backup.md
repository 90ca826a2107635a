# A reversal committed on a branch that the metadata backup lacked

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** `revert --apply` exited with 0, and the branch did not exist after the loss of etcd.

**Cause.** Only clients' logins waited for the backup of a new branch.

**Fix.** Every job waits for it before it starts.

**Cost.** A job on a new branch fails after 30 s while backups fail.

**Tests.** `reversal_on_new_branch_survives_the_loss_of_etcd`.
