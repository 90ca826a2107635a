# A swap's first commits ignored a new `synchronous_standby_names`

**Found by** a model-run test of the compute. With a delay of 0.15 s from etcd to the replacement's agent, the new server
acknowledged a commit without the named replica.

**Cause.** The replacement compared its settings only with its own agent's cache.

**Fix.** Its status includes its settings, and the old server's agent compares them with its own cache in the pause. The field is
optional, so a replacement of release 0.2.0 is not compared.

**Cost.** None.

**Tests.** `setting_from_during_swap_applies_despite_slow_etcd_link`.
