# With an unreachable gateway, a swap repeated a value of an unlogged sequence

**Found by** a model-run test of swaps.

**Cause.** The hold after the last copy exempted gateways' transactions without an XID, because a gateway holds its own clients. An unreachable one does not.

**Fix.** Such a transaction also waits if it has used a sequence, unless it is the gateway's read of the session's state. The release ends the wait, and refuses the commit as before.

**Cost.** None with reachable gateways.

**Test.** `unlogged_sequence_repeats_no_value_after_swap_with_unreachable_gateway`.
