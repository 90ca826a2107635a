# While etcd was full, rebalancing made commits depend on servers outside the epoch

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** 3 of 6 databases stopped committing when added log servers were lost.

**Cause.** A writer tested etcd with a read before it proposed an epoch. The proposal then stayed undecided, and needed two
quorums.

**Fix.** A writer whose replicas are healthy tests etcd with a write whose conditions cannot hold. A full etcd refuses it.

**Cost.** One request to etcd for each optional move.

**Tests.** `commits_need_no_server_outside_the_epoch_while_etcd_is_full`.
