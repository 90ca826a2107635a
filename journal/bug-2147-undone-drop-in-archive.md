# 2147: A database that survived its `DROP DATABASE` was invalid after stock recovery

**Found by** a model-run test of archiving; [drop-database.md](drop-database.md) had mentioned it.

**Cause.** Storage undid the mark at the start's checkpoint, and no WAL record did.

**Fix.** The start state has the restored page of `pg_database`, and the agent logs its image before the checkpoint. Logging it from the
running server would lose it to a crash after the checkpoint, when storage no longer knows of the drop.

**No fix for the rest.** PostgreSQL logs the removal of the files just before it commits. If the crash or the fork lies between those two records,
stock recovery removes the files, so the mark must stay there, and only a later base backup has the database. The fork cannot move back without
losing other commits, the parent has archived that record, and logging the whole database again would take time in proportion to its size.

The archive alone cannot express such a branch. Recovery executes every record before the fork, that record has no undo, and the files'
contents are in no later record. So a fix must hide the record or write the contents again:

|Option|Why it was not built|
|---|---|
|Replace the record with a no-op in the child's copy of its segment|Recovery reads the child's copy only of the fork's own segment, so it fails if other WAL lies between the record and the fork. After a crash, the segment can be archived already under its final name. A stock replica that has replayed the record would get a valid row for a database without files|
|Log every page of the database at the start|The start, or the commits behind it, would wait for up to 40 TB of WAL, in exactly the restore that undoes a mistaken drop|
|Leave the database invalid on the branch too|It loses the data that the restore was for|
|Log every page in the background, after the start|Commits in that database would precede its images in the WAL, and stock recovery cannot apply them to missing files. Refusing its connections meanwhile delays it as long as logging at the start|
|Replace every such record with a no-op, in every archived segment|Stock recovery would keep the files of every dropped database. Archived and streamed segments would differ, so a replica that reads one record from both gets a wrong checksum|
|End the fork or the crashed log before the record|Other transactions can commit between the record and the drop's commit, and they were acknowledged|
|Hold those commits in the shim until the drop has committed|`dropdb` logs the record through internal calls, so the shim can only hold them for the whole statement, which includes a checkpoint. `--at-lsn` would still reach the point|
|Refuse to give such a branch `writes`, or stop its archiving, until a base backup exists|A crash cannot be refused. Stopping the archive takes recovery from all other databases too, and a refused move prolongs the incident, while neither puts the database into an earlier backup's recovery|

**Logging the removal after the commit** was built, and not kept. `remove_dbtablespaces` skips a directory whose `lstat` fails. So about 40 lines of the shim hid the directories from
`dropdb`, committed, and then removed and logged them without an XID, as `SET TABLESPACE` does. That only moves the gap between the two records:

|Restore to|Row of `pg_database`|Files on the branch|Files after stock recovery|
|---|---|---|---|
|Just before the commit|Valid, and stock recovery has the table's row|302|301|
|Just after the commit|Gone|301|301|

In the second row, no command can remove the dropped database's files, and every later branch and base backup has them. By analysis, closing that needs three more changes:

- Every shard removes the directories at the commit, which names the database among its dropped statistics.
- A start logs the missing record for stock consumers, and a standby that lacks it is not promoted.
- A read replica ends that database's sessions before it replays the commit. Today the removal record does that first; afterwards they would read deleted pages.

A mistake in those gives a wrong answer after any `DROP DATABASE`, while the present gap gives an error.

The remaining result is that of stock PostgreSQL at the same point, and it is an error, not a wrong answer: the database refuses
connections. A base backup of the branch has the database, so `restore` asks for one when the first shard has such a removal pending at the fork
(`restored_state.needs_base_backup`). Nothing reports it after a crash or `branch create`.

**Cost.** One page of WAL in such a start.

**Tests.** `archive_has_database_that_survives_crash_in_its_drop`. `archive_has_database_after_restore_just_before_commit_of_its_drop` shows
the rest, which is a [known issue](../docs/known-issues.md).

A later review considered holding other commits only from that `lstat` to the drop's commit, and moving forks back to before the record. It was not built: a crash there
still leaves the record in the log, where it can be archived or streamed already, and every commit would depend on the progress of a `DROP DATABASE`.
