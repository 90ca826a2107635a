# A swap kept a vacuum's `relfrozenxid` without its unlogged pages

**Found by** a model-run test of swaps.

**Symptom.** After an unforced swap beside autovacuum, every `VACUUM` of an unlogged table failed with "found xmin from before relfrozenxid".

**Cause.** Only commits were held after the last copy of the unlogged pages. A vacuum updates `pg_class` in place, and that record reached the replacement without the frozen pages.

**Fix.** The shim counts the running vacuums of unlogged tables, and none starts during the hold. The last copy counts only if none was running when it began; otherwise
autovacuum is cancelled and the copy is repeated, as for changing pages.

**Rejected without a trial.** Checking the pages again after the release: a failure there restarts the server, which empties the tables.

A model-run test of this showed that a stopped worker defeated `--force`, and paused clients again and again. A forced copy now ignores a vacuum after 1 s of cancellations,
if no page has changed (`forced_swap_finishes_beside_stopped_vacuum`). The damage is then possible only if that worker resumes at its last page, within the rest of the pause.

**Cost.** A swap cancels autovacuum also when that is only reading an unlogged table, and a client's `VACUUM` of one delays an unforced swap.

**Test.** `vacuum_during_swap_does_not_damage_unlogged_table`. It vacuums through an unreachable gateway, because a shorter copy of the finder's case with autovacuum passed without the fix.
