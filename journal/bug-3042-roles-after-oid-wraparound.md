# 3042: After a wraparound of the OID counter, a copy of the logins matched old roles by name

**Found by** a model-run test of restores. A renamed role lost its privileges, and a new role got those of a dropped one with its name.

**Cause.** An OID counted as older than the fork only if it was below the counter there.

**Fix.** An OID is shared unless it lies between the counter at the fork and the target's current counter, in circular order. A fixed window
after the fork's counter was rejected, because right after a wraparound all old roles are in it. Sequences use such a window, but they also match by
every name that the source has logged since the fork.

The target's own counter can pass an old role's OID after the fork, and the role then still matched by name. Now it is shared if its row
in `pg_authid`, or one of its grants or objects in `pg_shdepend`, has an `xmin` from before the oldest transaction that was running at the
fork. `pg_authid` alone would not do, because the first copy rewrites that row. A role matches by name only if it has no such row
left, or if the target's XIDs have wrapped around to them too. A restore's new branch has passed no OID.

**Cost.** One more read of a start state, if the roles differ, and one query if the target has a role in that range. Not timed.

**Tests.** Four wraparound cases of `inherited_catalog_state`, and the unit test in `shared_history.rs`.
`changed_role_keeps_its_privileges_after_oid_counter_passes_it` shows a role with no such row. Names
[no longer match](endpoint-transfer.md#roles-with-one-name), so that move is refused.
