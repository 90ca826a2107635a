# What follows an endpoint

## Problem

A branch takes everything back in time, and three things must not go back. After a password rotation, `restore --route
reads` refused the current password and accepted the old one. After `writes` moved, sequences reissued IDs. A transaction
that was prepared on the old branch could finish on neither. All three commands exited with 0.

Only the chosen options below were built. The others were rejected by argument, and have no figures.

## Reading the source

A restore must work while the source's server is hung.

|Option|Verdict|
|---|---|
|Ask the source's server only|Fails exactly during an incident|
|Publish the roles periodically|Stale after a crash, and useless for sequences|
|Parse `pg_authid` pages from the page servers|Needs visibility rules and catalog layouts outside PostgreSQL, and `pg_class` of every database for sequences|
|Ask the server, and after a delay also a temporary branch of its head|Chosen. It is exact, and runs the same SQL|

The gateway cannot simply authenticate against the source: it logs in to the new server with the client's SCRAM key, which
is valid only for the same salt. So the verifier must be in the new branch. For the same reason, `rotate-password` stores
one verifier for all branches that an endpoint can point to.

## Sequences

Open transactions keep issuing IDs on the old branch for up to 5 s, and the new branch used to serve during that time.

|Option|Verdict|
|---|---|
|Advance with a margin|One `INSERT ... SELECT` in an open transaction exceeds any margin that a `smallserial` can afford|
|Lock the new branch's sequences until the old one is fenced|A crash drops the locks, and a prepared transaction at the restore's target can already hold them|
|Gateways hold the endpoint until the old branch is fenced and read|Chosen. The state is one field in etcd, so any controller finishes it|

The cost is that new writes wait for the slowest open transaction. The hold also closes the race with `PREPARE
TRANSACTION`: nothing has run on the new branch yet, so the endpoint can return.

Reading the head is not enough, because the usual mistake is a `DROP TABLE`, which takes the sequence with it. For each
sequence file that the head lacks, a binary search over the destructive commits in `history` reads the last state that
has it. The first version advanced all sequences from each state that it read. The WAL is up to 32 values ahead, so
untouched sequences continued at 232 instead of 201. It now advances only the missing files.

A `setval` to a lower value keeps the file, and no search over states finds the maximum of a value that is not monotonic.
A small file for each rewind would grow the start state. The first version put the previous position in the transaction's
summary, which still shows the mistake in `history`. That missed a rolled-back or open transaction, an unlogged sequence
(no XID), a renamed one, a role that may not read the sequence, and more than 1,000 sequences in one transaction. The shim
now logs a record of its own before the change, with the OID and the name, and the first shard indexes it without a commit.

The search over states remains only for `DROP DATABASE`. It had also served history from before the shim logged removed files, but
could not prove a position there, so such a move needs `--force` anyway (bug-304-sequences-after-move.md).

A migration that rebuilds a table gives it a sequence with another name and OID. After a restore to before it, the next ID was 133
instead of 201. Reading the owning columns at the source's head would miss a rebuilt table that was dropped or renamed again. So a
column is one more name of its sequences, and the shim logs it in the existing record of a lost name. A column with two sequences
would make them advance each other, so a column matches only if none of its sequences corresponds by name or OID. No rule sees a
sequence that a trigger or the application calls, so the move names each used sequence that matches nothing.
`random_migrations_repeat_no_id` checks the matches against the IDs that a client received.

A fork between `CREATE SEQUENCE ... OWNED BY` and `SET DEFAULT` has both sequences on one column, and only the unused one advanced.
Letting all of a column's sequences advance each other would exhaust a replacement that issues negative IDs. So a sequence that the
target's default lacks advances that default's sequences only if the source's default uses it, or it has moved since the fork. A
default that calls a function shows no sequence, so the move then names each used sequence that is in no default.

A deleted branch of `writes` was skipped if each later branch had a matching sequence. One that was created after the move had
never received the position, so a restore into the deleted branch issued ID 133 after 1,100. Only a shared OID now proves that a
later branch received it. Otherwise the deleted branch is read through a temporary branch, and a purged one needs `--force`.

## Subscriptions

A publisher discards what any branch has confirmed. A move first kept a subscription running if the two branches looked equal.

|Compared|Counterexample|
|---|---|
|Replication origins|Skipped changes and `SET PUBLICATION` advance no origin (bug 306)|
|Also publications, with a commit for each skipped transaction|A table's copy has an origin of its own (4161)|
|Also `pg_subscription_rel`|A dropped table hides its copy (4243), and a lock in one database made a move take 20.5 s and disable another's subscription (4242)|

A move now disables all of them, and names them. That costs one `ALTER SUBSCRIPTION ... ENABLE` after a move that lost nothing.

The forced move away from lost WAL runs no server, and left them enabled: one resumed with 1 of 51 rows. The endpoint's record now
keeps that step as `must_disable_subscriptions`, and no server replicates externally until the leader has run it.

## Roles with one name

Roles without a shared OID or origin first corresponded by name, unless the source was known to have dropped the target's. That
knowledge took markers of dropped roles, their copies (bug 2311) and wildcards (3062, 3262), and still failed after a wraparound of
the OID counter (3042).

|Option|Verdict|
|---|---|
|`CREATE ROLE` stores a random ID, and `DROP ROLE` a tombstone|Exact for new roles, but imported and older ones still need the counters. Each restore would read a tombstone for every role that was ever dropped|
|A name never matches. A move is refused if that takes a name from a role which the source may never have had|Chosen|

The copy itself always takes such roles for different ones, so a wrong guess can withhold a privilege, and cannot grant one. The
refusal is a separate, read-only call before it. Independently created roles no longer correspond. Both passes of a move make that call:
with only the first, a role that was created during the move silently lost its privileges.

## Later changes of roles

Copying the logins only at the move let `reads` accept a rotated password until the incident ended. Authenticating against
production would make `reads` depend on its server. So the leading controller reads production's roles every second while
the endpoints differ, and copies them when their hash changes.

Equal OIDs were taken for a rename, but sibling branches allocate the same OIDs, so a new role got an unrelated role's
objects. An OID now counts only if it is below the counter at the fork, which is fetched only if a rename is suspected.

## Measurements

`benchmarks/endpoint-move.sh` with a debug build, 200 roles and 201 sequences, on 32 cores with a load average of 80. The
database has no hot set, so no warming hides the copy. The first three cases alternate.

|Case|Runs|Median|Range|
|---|---|---|---|
|Restore with `--restore-logins`, which copies nothing|7|0.26 s|0.21 to 0.38 s|
|Restore, logins unchanged|7|0.34 s|0.23 to 0.41 s|
|Restore, one password changed|7|0.35 s|0.26 to 0.39 s|
|Restore, the source's agent stopped by a signal|3|0.89 s|0.85 to 0.93 s|
|Longest gap between one client's inserts while `writes` moves|5|0.13 s|0.11 to 0.21 s|

The hung case includes the 0.5 s before the temporary branch starts.
