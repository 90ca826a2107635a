# A listener on a stalled gateway missed notifications

**Found by** a model-run test of the connectors.

**Symptom.** After a pause of its gateway at the switch, a listener moved without an error, and had missed about half of the
notifications.

**Cause.** The gateway took its own hold as proof that no other gateway had resumed.

**Fix.** The new server decides. It records the first commit with a notification, and from then on refuses to restore
`LISTEN` registrations. The restoration holds PostgreSQL's notification lock until it has registered.

We rejected a deadline in the gateway, which would end listeners after any slow promotion.

**Cost.** Until its first notification, a server looks up one lock at each commit. A notification in another PostgreSQL
database also ends a late listener.

**Tests.** `listener_on_paused_gateway_misses_no_notification_silently`.
