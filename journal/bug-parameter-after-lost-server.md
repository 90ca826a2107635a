# A prepared parameter was rounded after a lost backend and a move

**Found by** a model-run audit of the changed tests.

**Symptom.** A field's scale grew while a session was idle, its backend hung, and its endpoint moved to an earlier fork. Its statement rounded 1.2345
to 1.23, which it refuses after a move with a responsive backend. The case had been changed to expect that.

**Cause.** Without an answer of the old backend, the description from the session's last commit counted as current.

**Fix.** The gateway asks a new backend on the previous branch instead. If that fails too, and a parameter has a composite type, the connection ends
with 57P01. Failing only that statement was rejected: drivers do not prepare again after 42704, so an unchanged statement would fail for the
connection's life. Accepting fields without a modifier was rejected too, because `date` and `float4` also lose digits silently.

The first version ended connections without any fault, as a model-run test of this fix showed: sessions that take turns on a primary have no backend either.
So a local gateway now logs in by the branch's own route, and prepares an empty statement with those types. Its own statements are sealed, so it
ends the connection if a conversion has changed.
And the types are described as soon as the route has left, before the previous branch can be deleted. `composite_parameter_survives_return_through_local_gateway`
passes. A deletion could still [overtake those logins](bug-deletion-overtakes-type-description.md).
Describing them whenever a session gives up its backend was rejected, because a later change would be missed.

**Cost.** Such a move waits up to 20 s for the previous branch, and starts its server if that is stopped. A first limit of 2 s lost the race with the
restart of a hung server.

**Test.** `prepared_parameter_is_not_rounded_after_lost_backend_and_move` and `prepared_parameter_is_not_rounded_after_lost_server_and_move`.
