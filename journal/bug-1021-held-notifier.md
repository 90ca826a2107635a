# A moved transaction notified before the listeners had moved

**Found by** a model-run test of the connectors.

**Symptom.** An idle listener missed a notification in a plain swap.

**Cause.** The hold applies to the next request of a restartable transaction. Until the new backend had answered the
restoration, the gateway did not know the transaction as one.

**Fix.** A pending restoration counts as a restartable transaction.

**Cost.** None.

**Tests.** `listener_gets_notification_of_moved_transaction`.
