# A reversal exited with 3 after it had committed batches

**Found by** a model-run test of the reversals.

**Symptom.** A swap restarted `revert --apply --batched`, and a migration made the second attempt refuse. 4,000 of 5,000 rows were reverted.

**Cause.** Only the last pass of a job knew of its earlier commits. Most refusals precede the point at which a job finds them.

**Fix.** The controller decides it. Once a job that commits rows can have restarted, after an error, on another server or under another leader,
each refusal has exit code 1. The job's branch is also resolved and authorized once, so a restart cannot select a successor of that name.

**Cost.** Two etcd writes for each job. A refusal after a restart has exit code 1 even if nothing has committed.

**Tests.** `interrupted_batches_do_not_exit_as_refused`.
