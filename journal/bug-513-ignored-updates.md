# `database update --set` was silently ignored

**Found by** model-run tests of the operator's tools and of incidents.

**Symptom.** `--set TimeZone` had no effect after `--set timezone`. A new `synchronous_standby_names` was neither in effect nor shown as
pending, so commits did not wait for the replica.

**Cause.** The settings' map compared names with their case. Pipelined commits set `synchronous_standby_names` with a priority that a
reload cannot override.

**Fix.** An assignment or a removal replaces every spelling, also at a cutover, and one request with two spellings is refused.

In pipelined mode `synchronous_standby_names` is now a setting that needs a restart, which PostgreSQL logs and shows as
`pending_restart`, and `database update` says to swap. We rejected letting a reload replace the value: a later empty value would
remove the wait in which a pipelined commit reaches the quorum.

**Cost.** The first synchronous replica still needs a swap.

**Tests.** `setting_update_ignores_case_of_name` and `synchronous_standby_names_takes_effect_at_the_reload`.
