# A start state over 64 MB stopped a branch for good

**Found by** a model-run test of page storage, with plain SQL: `VACUUM FULL` of a catalog beside an inactive logical slot
(73 MB of rewrite mappings), and a `PREPARE TRANSACTION` with over 64 MB of state. The running server noticed nothing. Every later
start, swap and restore failed with `a reply of 73485424 bytes exceeds the limit`.

**Cause.** All small files travel in one reply, which had to fit in one frame. The same files are one stored value, which the
page store limits to 256 MB: beyond that, the first shard's ingest stopped under a running server.

**Fix.**

- A reply continues in the next frame whenever a frame has the maximum length.
- A document's snapshot over 16 MB is stored in parts under its following keys. That covers the relation list and the
  transaction state too. Changes still go to the first key, up to 64 MB for each snapshot.
- Documents load off the runtime's workers, and file contents serialize as byte strings.
- A branch's first start deletes the slot files that it inherited. No server read them, and none could delete them.

Splitting the whole byte stream of snapshot and changes at fixed offsets would have needed no second format. It was rejected
before it was built: a replica, or a child of a rebuilt parent, appends its changes to a snapshot that another process chose, so
a change must not depend on where that snapshot ends.

The third item came from the upgrade test. With 290 MB of files that the previous release had written, the first version of
this fix never started: reads of that value occupied the workers, the page servers missed their probes, and the controller moved the
shard every few seconds. With it, that branch started 24 s after the upgrade and swapped in 3 s, in a debug build on a loaded
machine. Branches that the previous release had stopped through bugs 401 (73 MB), 402 and 403 started within 6 s. That test was by hand.

**Other limits between ingest and a start.**

|Limit|Verdict|
|---|---|
|One small file, 32 MB|`ALTER SYSTEM` and an import are refused before they take effect, and larger statistics are not saved. Slot files come in chunks, and two-phase files are not checked|
|Unfinished XIDs, 16 million|Only a standby needs them, so a swap is refused until the transaction ends|
|One WAL record|The log sends it in parts, up to PostgreSQL's own limit|
|15 s for a reply|It doubles for the branch whenever it expires, up to an hour, so a page server that hangs still fails the first start soon. Only a unit test covers that: `timeout_grows_until_a_slow_state_arrives`|

**Cost.** Earlier releases cannot read a document over 16 MB that this one has written.

**Tests.** The cases `server_starts_after_vacuum_full_with_inactive_slot` and `server_starts_with_large_prepared_transaction`, and
`files_exceed_the_limits_of_a_frame_and_a_value_and_a_child_deletes_inherited_slots` with 270 MB of files.
