# A promoted primary kept `wal_receiver_timeout = 0`

**Found by** a model-run test of the clients. After any swap, a subscription did not notice a silent publisher, whatever the
settings said.

**Cause.** The standby's two timers were on the command line, which outlasts the promotion.

**Fix.** The shim sets them in the walreceiver's process alone. A file that the promotion removes was not built, because `ALTER
SYSTEM` would override it. The remaining settings on the command line affect only recovery.

**Cost.** None.

**Tests.** `subscription_notices_silent_publisher_after_swap`.
