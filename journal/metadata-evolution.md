# Metadata that can change between releases

**Problem.** Records had no format number, so each change added a special case to their readers, and release cb91853 started on later data.
One status with an unknown state stopped every cache of its table: a new branch of another database accepted no login, and nothing was logged.

## Migrations

A migration is a function of one JSON record. Each transaction holds up to 120 keys, and the position in the `format` record.

|Option|Result|
|---|---|
|One transaction|etcd allows 128 operations|
|Idempotent steps without a position|Every step would have to recognize its own output|
|A lock with a lease|The compare-and-swap of the position already excludes a second writer|
|Copy to a new key prefix|An earlier release would see an empty etcd, or stale records|
|Advance the format at the first upgraded node|Only for 0.2.0, which restarts the cluster. Later, an old node could write an old record behind the position, so the last node advances it|

Releases before 0.2.0 read no format. Only the controllers and log servers of cb91853 decode the cluster's record, but every role of cb91853 and
204a753 first lists the nodes. So that table has a string that they fail to decode, and print. A paused process of 204a753 is fenced by another
encoding of the period. Rewriting the cluster's record did that too, but its revision means that all earlier records are in a backup.

## Unknown records

A linearizable read fails if it includes an undecodable record. Cleanup already confirmed each absence with such a read, because caches can be stale.
So a cache can treat the record as not delivered yet. Three kinds of reader assumed that a cache was complete, and now ask it: drains, the search of
all log servers after a restore, and the removal of state that belongs to a purged branch or a removed node.

|Option for an unknown field|Result|
|---|---|
|Ignore it, as before|A read-modify-write drops it|
|Carry it over|It can contradict the changed fields, and list items have no identity to merge by|
|Treat the record as undecodable|One added field would stop a database at its next start|
|**Read the record, and refuse to rewrite it**|Chosen. Each decoding also encodes the record, and compares the bytes. The cost was not measured|

## The etcd client

- A timeout discarded the token, and each caller then logged in: 26,337 logins from 10 nodes in 8 minutes. A connection now has one login.
  150 requests, of which 50 time out, cause one.
- A broken watch resumes at its last event. A table that has not changed since etcd's last compaction is still listed again, in pages of 1,000 keys.
- The quota alarm is read from etcd's status. A write probe could not store its result, and would add a revision for each probe.
- conda-forge has no etcd after 3.4.16, so local clusters keep it. A watch that goes back in time is harmless, because earlier revisions are skipped.

## A shard map that cannot be changed

A page server advances its shards' generations when it starts. One map with an unknown field refused that write, and the
process exited, which stopped every database. Attaching the old generation would not fence the previous process. So only that
database stays unattached, and the write is retried whenever its map changes.
