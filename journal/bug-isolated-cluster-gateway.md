# A local gateway stayed attached to an isolated gateway

**Found by** a model-run test of network partitions.

**Symptom.** No login through the local gateway succeeded in 50 s, beside a healthy cluster gateway.

**Cause.** Only a revoked token or a drain ended an attachment.

**Fix.** A gateway ends and refuses attachments after two probes that neither etcd nor any compute agent has answered. It can then authenticate
nobody, so no fallback is needed. Probing only etcd and the controllers was rejected, because logins must work while those are down.

**Cost.** One etcd read every 2 s for each gateway.

**Test.** `local_gateway_leaves_a_gateway_that_is_cut_off_from_the_cluster`.
