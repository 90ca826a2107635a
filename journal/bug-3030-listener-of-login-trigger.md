# A swap removed the `LISTEN` registrations that a login trigger also makes

**Found by** a model-run test of sessions in swaps.

**Symptom.** After the swap the session listened to nothing, and got no error.

**Cause.** A restoration omits what the new backend already has, and its login had registered the same channels. But the query that
carries a restoration is `UNLISTEN *`.

**Fix.** A listener's restoration always has its channels. That also runs the check for notifications that the connection could have missed.

**Cost.** None for other sessions.

**Test.** `listener_from_login_trigger_keeps_its_channel_in_swap`.
