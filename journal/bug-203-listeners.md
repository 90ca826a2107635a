# Listeners silently missed notifications

**Found by** model-run tests of the clients and of recorded histories.

**Symptom.** A listener in a transaction lost its pending notifications in a swap. When `writes` moved, a listener missed
the first ones on the new branch.

**Cause.** PostgreSQL sends no notification inside a transaction, so the old backend had none to give. No step of an
endpoint move attaches listeners before the other connections resume.

**Fix.** A swap waits for a listener's transaction. A listener whose endpoint moves to another branch ends with 57P01, as
after a crash. It must read its tables again there anyway.

**Cost.** A listener that never leaves its transaction needs `--force`. Listeners must reconnect when `writes` moves.

**Tests.** `listener_in_transaction_keeps_notifications`, `notification_for_listener_in_transaction_across_swap` and
`listener_misses_no_notification_silently_when_writes_moves`.
