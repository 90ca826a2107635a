# Limits and suspicions from before cb91853, tried on the running system

Earlier journal files name limits that were only read, or seen once. Model-run tests tried those that could lose data, answer wrongly,
hang, crash or admit a client. Each ran once on a loaded machine, on cb91853, 1a381ee or ae88846. Those that became bugs have their own files.

## Reproduced, and documented as limits

|Limit|Attempt and result|
|---|---|
|`history` omits batches of under 20 rows|300 transactions of 10 rows zeroed a table, and nothing was listed|
|Temporary files have no checksum, as on a stock server|One changed byte in a held cursor's file gave a wrong row|
|A running statement keeps its outbound socket when its endpoint leaves|A `postgres_fdw` insert committed 5 remote rows afterwards|
|The audit log is uploaded in the background|With the object store paused and the controllers killed, a `branch protect` had no entry|
|A spinning backend that blocks only some tables is left alone|It was still there after 35 s. `swap --force` ended it|
|A `READ COMMITTED` report on a branch that `reads` has left blocks that branch's swap|The swap exited with 3|
|An object store outage fills the journals|Another database's commit waited until the store resumed|
|A page server that does not answer imposes no backpressure|400 MB were written in 19 s. Reads worked afterwards|
|A moved reader that first locks a table after DDL loses its connection|57P01|
|Spill entries stay until their page is rewritten|11.6 MB for a 65 MB table, unchanged by a checkpoint|
|A deleted layer that is older than the archived WAL cannot be rebuilt|A query had no answer in 25 s. It is outside the assumptions|
|No standby starts beside over 3.3 million ranges of running subtransactions|With 4.6 million, `swap --force` failed at once with that reason, and succeeded after the commits. A restore took 0.5 s and had no uncommitted row|
|A token's login reads custom settings, and an advisory lock on `reads` excludes a writer|Both happened|

## Not reproduced

|Suspicion|Attempt|
|---|---|
|Early lock release shows an unacknowledged value through files or foreign tables|With two log servers paused, `COPY` to a file waited. `postgres_fdw` waited in 7 of 8 runs, and had the acknowledged value in the eighth. `dblink` returned at once, and its values were not compared|
|A library's private memory is lost silently in a move|Seven ways of calling a stateful C function all ended with 57P01|
|A restore point as a time barrier disagrees with commit times|300 commits beside a loop of `PREPARE TRANSACTION` agreed. Wraparound was not run|
|A branch inside `DROP TABLESPACE` is unusable|It worked|
|Stalled logins exhaust a server|60 held at most 8 backends, for 0.5 s|
|Writers that never pause, or bulk updates, prevent a swap|Four swaps under 48 writers took 0.9 to 1.3 s, and one under bulk updates 10.1 s. 144 MB/s of WAL was not reached|
|`gc` hangs while page servers fail, or misses an object after an outage|It took 4.5 s, and eight runs around four pauses of the store succeeded|
|Losing the new host after its promotion stops commits for 10 s|The gaps were 2.2 to 2.3 s|
|Two of three compute hosts without the log stop commits for 7 s|3.3 s, with both paused|
|Epochs of d60ba0d are rebuilt wrongly by `metadata restore`|Backups failed while each log server and the server were killed under d60ba0d. After the loss of etcd, ae88846 restored all 8,000 rows. A withdrawn proposal was not provoked|
|Index prefetch fails a `LIMIT` query on a later, damaged leaf|With the second leaf zeroed, limits up to 366 succeeded and 367 failed, as on stock PostgreSQL. A leaf whose read itself fails was not tried|
|A replacement's check of a client's login hangs under a catalog lock|Swaps beside 3 s locks on `pg_db_role_setting`, `pg_class` and `pg_am` took 3.4 to 3.5 s, and kept the settings|
|A direct login after `branch undelete` loses its commit with etcd|While backups failed, the new server held direct logins. If the agent was paused through the deletion and the undelete, the old server accepted one commit, and stopped within 1 s. After the loss of etcd, a second `branch undelete` brought that commit back|
|Swaps end clients that use session advisory locks|None in six swaps under 12 such clients|

## Not run

|Limit|Reason|
|---|---|
|A CRC collision in WAL capture; a postmaster's death between `fork` and `prctl`|They cannot be provoked from outside|
|PostgreSQL's own clock under skew|PostgreSQL does not inherit its agent's libfaketime. With only the agent 0.5 s ahead, a restore had exactly the 100 commits before its target|
|The gateway does not verify a compute's certificate; a superuser's native code; servers that share a user in a plaintext local cluster|They need an attacker, and are by design|

## A backend crash in PostgreSQL 18.6

Random protocol messages crashed a backend in `PostgresMain`, and stock PostgreSQL 18.6 at the same address. The history of 18.7 has
two fixes that match, for portals that are dropped during their set-up and for describing a `FETCH` without its cursor. No build of 18.7
was available, so that is from reading.
