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

**Cost.** A cancelled `DROP DATABASE` no longer undoes itself at the next restart; restore to before it. `DROP DATABASE IF EXISTS`
uses an XID even if nothing exists.

**Tests.** The cases `restore_before_drop_database_is_readable_after_concurrent_vacuum`,
`database_is_readable_or_invalid_after_cancelled_drop_and_vacuum` and `cancelled_drop_database_leaves_no_stale_unlogged_rows`.
