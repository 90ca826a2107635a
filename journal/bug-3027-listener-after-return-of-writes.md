# A listener missed notifications silently when `writes` moved away and back

**Found by** a model-run test of the clients. The fix of bug 114 had caused it.

**Symptom.** A listener that was in a transaction, or on a paused gateway, during both moves stayed connected and lacked the other
branch's notifications. Session advisory locks survived in the same way.

**Cause.** A backend adopted any later route version that pointed to its own server. That is right after a reverted move, but two completed
moves look the same.

**Fix.** The endpoint's record has `last_move_version`, the version of the latest move that has served clients. A backend with an older
version moves as usual, which ends a connection whose state cannot move. Comparing the distance of the versions would have needed no
new field, but would end connections after two reverted moves.

**Cost.** One field, which is zero in the records of earlier releases.

**Tests.** `listener_in_transaction_misses_no_notification_silently_when_writes_returns` and
`listener_on_paused_gateway_misses_no_notification_silently_when_writes_returns`.
