# A gateway admitted clients again after `node remove`

**Found by** a model-run test of the operator's tools.

**Symptom.** Clients whose URI listed the gateway connected between `node remove` and the stop of its process, which ended their
transactions.

**Cause.** The drain state was a field of the node's record, which the removal deletes.

**Fix.** A gateway that has seen its record, and no longer has one, counts as draining. A gateway that is still starting does not.

**Cost.** None.

**Test.** `stop_of_removed_gateway_ends_no_transaction`.
