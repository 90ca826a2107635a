# A listener lost notifications in a swap after a failed transaction

**Found by** a model-run test of the clients.

**Symptom.** It got 398 of 5,000 notifications, and no error.

**Cause.** A released server lets a backend send only if its last transaction ended before the release. No callback follows
the `ROLLBACK` of a failed transaction, so that backend exited. The gateway took any end of its output for completeness.

**Fix.** Each idle `ReadyForQuery` before the release permits the output. At the end of its input a listener's backend sends
what is pending, and then says so. Without that statement the connection ends with 57P01.

Over TLS the first version ended listeners in 3 of 4 runs of `listener_misses_no_notification_in_swaps_over_tls`. OpenSSL
answers the end of its input with an alert, which hid the statement. The backend now closes its output first.

**Cost.** A proxy between a gateway and a server must forward a half-close, or listeners end in a swap.

**Tests.** `listener_misses_no_notification_silently_after_failed_transaction` and `listener_whose_old_backend_dies_gets_an_error`.
