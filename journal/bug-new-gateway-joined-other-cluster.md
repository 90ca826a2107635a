# A new gateway joined the cluster of a wrong `[etcd]` section

**Found by** a model-run test of the operator's procedures.

**Symptom.** A gateway with an empty directory had one cluster's secret and bucket, and another's etcd. It registered there, and ended a running gateway of the same name.

**Cause.** A gateway did not read the bucket's cluster ID, and an empty directory has none.

**Fix.** At its first start, a gateway reads that ID, and exits with 3 if etcd has another. Any error or a timeout of 3 s lets it start.

**Rejected designs.** A hash of `cluster_secret` in etcd would refuse the documented change of the secret. A probe of the registered controllers would refuse
a restored copy of a cluster, whose etcd names the original's controllers at first.

**Cost.** A gateway's first start takes up to 3 s longer if the object store does not answer.

**Still open.** A new gateway that cannot read its bucket joins the wrong cluster as before. A refused node can also overwrite its file `controller-addresses`, a cache that its next start with the correct etcd rewrites.

**Test.** `new_gateway_refuses_etcd_of_other_cluster`, `new_gateway_needs_no_object_store`.
