# 3042: After a wraparound of the OID counter, a copy of the logins matched old roles by name

**Found by** a model-run test of restores. A renamed role lost its privileges, and a new role got those of a dropped one with its name.

**Cause.** An OID counted as older than the fork only if it was below the counter there.

**Fix.** An OID is shared unless it lies between the counter at the fork and the target's current counter, in circular order. A fixed window
after the fork's counter was rejected, because right after a wraparound all old roles are in it. Sequences use such a window, but they also match by
every name that the source has logged since the fork.

An old role still matches only by name if the target's own counter has passed its OID since the fork. A restore's new branch has passed none.

**Cost.** One more read of a start state, if the roles differ. Not timed.

**Tests.** The three wraparound cases of `inherited_catalog_state`, and the unit test in `shared_history.rs`.
