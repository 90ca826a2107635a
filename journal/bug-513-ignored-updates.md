# `database update --set` was silently ignored

**Found by** model-run tests of the operator's tools and of incidents.

**Symptom.** `--set TimeZone` had no effect after `--set timezone`. A new `synchronous_standby_names` was neither in effect nor shown as
pending, so commits did not wait for the replica.

**Cause.** The settings' map compared names with their case. Pipelined commits set `synchronous_standby_names` with a priority that a
reload cannot override.

**Fix.** An assignment or a removal replaces every spelling, also at a cutover, and one request with two spellings is refused.

The first fix made `synchronous_standby_names` a setting that needs a restart, because a later empty value would remove the wait in
which a pipelined commit reaches the quorum. Now a reload sets it. A check hook replaces an empty value with the shim's own name, so
that wait always exists. While the value is a user's, each commit suspends pipelining, as a two-phase command does, and then waits
for the replica. The postmaster publishes that state in shared memory, because a waiting backend reads no configuration, and must be
released when the setting is removed.

**Cost.** One more atomic load for each commit. `ALTER SYSTEM` now accepts the setting, as in stock PostgreSQL.

**Tests.** `setting_update_ignores_case_of_name`, `synchronous_standby_names_takes_effect_at_the_reload` and
`synchronous_replica_is_added_and_removed_without_swap`.
