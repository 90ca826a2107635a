# 3031: `VACUUM FULL` of a catalog killed a swap's replacement

**Found by** a model-run random test of the clients, with a logical slot. The replacement's startup process failed with "Permission denied"
for a file in `pg_logical/mappings`.

**Cause.** The agent stages that file from the log, and replay writes it too. The agent created it as root and changed its owner
afterwards, and replay opened it in between.

**Fix.** Every file that the agent creates for a running server gets its owner under a temporary name, and is then linked. A standby's
`postgresql.auto.conf` was truncated and written in place, so a reload could read a part of it. It is now replaced.

**Test.** `replacement_survives_catalog_rewrites_with_logical_slot`, which repeats the race. No deterministic test exists. The case that
first showed the bug now reaches [bug 3122](bug-3122-swap-during-catalog-rewrites.md).
