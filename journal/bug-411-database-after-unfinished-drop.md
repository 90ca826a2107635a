# A database that returned from an unfinished DROP DATABASE was damaged

**Found by** model-run tests of pages and of page storage. After a restore to inside the command, logins failed with `could not
access status of transaction`. After a cancelled command and a restart, the database was valid again with stale unlogged rows.

**Cause.** Storage made a marked database valid at the next start, however long the server had outlived the command. That server
had discarded the database's dirty buffers, and its `VACUUM` ignores a marked database when it truncates transaction status.

**Fix.** The shim assigns the XID before the mark, and a new document holds the unfinished commands by XID.

- An abort, or a standby's promotion, leaves the database invalid for good, as in stock PostgreSQL.
- While a drop is unfinished, the first shard omits truncations of `pg_xact`, multixacts and commit timestamps, and keeps the oldest
  XID and multixact. The log now sends it the mark for that.

Omitting needs no list of deferred work: the next checkpoint advances the counters, and the next truncation removes the segments.
Only omitted segments of multixact members stay, unused.

A mark without an XID, from an earlier release or an import's source, is handled as before.

**The promise was narrowed too far.** With this fix the docs excepted every promotion from "a branch or a crash inside `DROP DATABASE`
leaves the database valid and whole". We compared each way in which the command can end after its mark:

|End|Stock PostgreSQL 18, by its source|cb91853|Now|
|---|---|---|---|
|A branch|Invalid|Valid|Valid|
|A crash|Invalid|Valid|Valid|
|A crash with a ready standby|Invalid|Valid|Valid|
|A cancel, an error or a fast shutdown|Invalid|Invalid until the next start, then valid and possibly damaged|Invalid|
|A swap that ends the session|Invalid after a switchover|The same|Invalid|

cb91853 promised the first three, and they hold since [bug 2146](bug-2146-timeline-switch-inside-drop.md). A failover refuses to promote a standby that has the mark, and falls back to an
ordinary start. The exception was wrong, and is gone. The last two were never promised, equal stock PostgreSQL, and need a user's
`DROP DATABASE` of that very database. Undoing them is this bug, because the surviving server no longer protects that database. A swap
could instead fall back to a restart, as a failover does, but that would interrupt every client to keep a database that a user has asked to drop.

**Cost.** A cancelled `DROP DATABASE` no longer undoes itself at the next restart; restore to before it. `DROP DATABASE IF EXISTS`
uses an XID even if nothing exists.

**Tests.** The cases `database_stays_whole_after_crash_inside_drop_with_standby`,
`restore_before_drop_database_is_readable_after_concurrent_vacuum`,
`database_is_readable_or_invalid_after_cancelled_drop_and_vacuum` and `cancelled_drop_database_leaves_no_stale_unlogged_rows`.
