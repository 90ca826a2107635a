# 518: A reverted move removed a TTL, or was reported as a success

**Found by** a model-run test of commands' outcomes.

**Cause.** The target lost its TTL when the move began. The request read its outcome from the endpoint's record, which the next
move overwrites.

**Fix.** The TTL ends in the transaction that completes the transfer. Each transfer's outcome has a record of its own.

**Cost.** One etcd read for each move of `writes`.

**Tests.** `reverted_writes_move_keeps_ttl` and `reverted_move_is_not_reported_as_success`.
