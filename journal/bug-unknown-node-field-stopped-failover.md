# An unknown field in a node's record stopped its failover

**Found by** a model-run test of the operator's procedures.

**Symptom.** A compute agent whose record in `nodes` had a field of a later release was killed. It stayed reachable in `node list`, and its database did not answer.

**Cause.** Failovers wait for the controller to mark the node unreachable, and every change of a record with an unknown field was refused.

**Fix.** After that refusal, the controller writes only the changed fields into the stored JSON, on the same revision. Health only guides placement, so no unknown field can make that unsafe.

**Cost.** That second write is not resent during an election of etcd, so it can wait for the next probe. The node itself still cannot start until it is upgraded or the field is removed.

**Test.** `agent_with_unknown_field_fails_over`, and the Rust test `commit_of_changed_fields_keeps_an_unknown_field`.
