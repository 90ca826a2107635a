# 3164: A cutover could not repair a database that had dropped `plpgsql`

**Found by** reading, in a model-run test of imports.

**Cause.** The repairs are `DO` blocks.

**Fix.** The repair's session defines a language of its own from temporary functions, and discards them. Loops in the agent were rejected,
because `REINDEX` needs names, which the agent's client can send only as UTF-8. Creating the extension was rejected, because a crash would leave it.

**Cost.** Three catalog rows for each repair.

**Test.** `cutover_repairs_database_without_plpgsql`.
