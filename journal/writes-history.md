# Which branch had `writes` at each time

## Problem

A database's name meant the current branch of `writes`, and a target was resolved along that branch's ancestry. After a restore that went
back too far, a second `restore shop --at T` gave the first one's state: 100 of the 200 rows that production had at T. `--before-xid`
selected an unrelated transaction that had reused the XID, and gave 7 of 1,000 rows. Both exited with 0.

## Where the periods are stored

|Option|Verdict|
|---|---|
|A list in the endpoint's record|Every gateway, agent and page server watches that record. A bound on its length would discard times inside the retention|
|Infer them from the branches' commits|A branch can have commits before `writes` arrives, and an idle period has none|
|One immutable record for each ended period|Chosen. It commits with the move's outcome, so the metadata backup has it before a client reaches the new branch|

A restore by time reads the retained periods in one request. One by XID searches the index of each branch that has had `writes` within the
retention, 16 at a time. Cleanup deletes older periods, apart from the last, and those that the transfer of sequences still compares with a fork.

## Where a period ends

Transactions can commit on the source for the whole `--timeout`, so the move's start is too early. The controller's clock alone can be a
second away from either server's. The end is therefore the latest of that clock and the fenced source's commit time and time floor, and
the target writes a time barrier for it. The barrier runs beside the wait for the backup. If a log does not answer within 3 s, the move
continues, because holding `writes` on a failed target would prevent its return; the end is then exact only up to the clock skew.

A new branch's transaction requires the endpoint's revision, after its time was closed on the source. So a later move ends the period after that time,
and the same time always selects the same branch.

## XIDs and LSNs

|Rule|Verdict|
|---|---|
|Prefer the current branch|The original bug|
|Refuse every XID and LSN after a move|Breaks the runbook for a whole retention|
|Accept an XID with exactly one commit on those branches|Chosen|
|Accept an LSN that exactly one of them has|Rejected. `pg_current_wal_insert_lsn()` can be beyond the current log's end, and would select an old branch|
|An LSN means the current branch, and is refused if an earlier one has other WAL there|Chosen|

A branch that was deleted with a lost log made each search fail after 62 s, with advice to recover it. Skipping it could select the wrong
transaction, so the read of an earlier branch has a timeout, after which the refusal names the current branch.

At first only commits made an XID ambiguous, so one that the current branch had rolled back selected an earlier branch's commit.
Refusing each XID that the current branch has not committed would reject every unambiguous XID of an earlier branch. Such a commit is
now refused if another branch's XID counter has passed it after their fork. A running transaction may have written no WAL, so the current server
writes a time barrier first. If it cannot, the XID counts as assigned.

## Data of earlier releases

They stored the previous branches in the order of their last departure, and later also the time at which each of those moves began. A
return to a branch overwrote its entry, and so did a reverted move. The route version shows whether either happened. The migration
gives each period all the branches that these facts allow, and a look-up discards those that did not exist yet. Only the last move's commit
deadline was stored, so each earlier move is uncertain for an hour, the longest `--timeout`.

## The last included commit

A log position's commit time includes rollbacks and time barriers, so an earlier restore's barrier would appear as a commit. The history index
already has the second of the last counted commit, also for old data. Microseconds would need a new stored value for each commit, so `restore` prints that second.

**Tests.** `restore/production_history`, whose seeded case compares random moves, deletions and targets with a model of what clients saw
(`BRANCHLINE_PRODUCTION_SEED`), and the migration's seeded test.
