# A restore hung if only the leading controller lacked the object store

**Found by** a model-run test of partitions and wrong clocks.

**Symptom.** `restore` had no result after 60 s beside a healthy controller.

**Cause.** Operations run on the leader, and the election compared only the numbers of reached nodes.

**Fix.** Among controllers that reach equally many nodes, one with the object store deposes one without it after 4 s.

**Cost.** None.

**Tests.** `restore_succeeds_while_only_the_leader_lacks_the_object_store`.
