# Operations as records that the leader executes

## Problem

The controller that received a restore, an endpoint move or a swap also executed it.

- Two concurrent `restore --route reads --route writes` both succeeded, and left the endpoints on different branches in 3 of 11 rounds.
  Each endpoint's compare-and-swap was correct, but nothing ordered the commands as wholes.
- The work continued after a crash only if the command was still there to retry.
- A database's name meant the endpoint record's branch, which is the target as soon as a move is pending. `psql shop` then issued an ID
  that production had issued too. If the move was refused, its acknowledged row was absent from production, `branch create` had forked
  the wrong branch, and `restore --route reads` served 0 of 100 rows.

## What a database's name means during a move

|Option|Result|
|---|---|
|The source|Tried and reverted. A restore forked the source, waited for the move, and then undid it. Three tests hung, two of them because they polled `branch show` for the target|
|The source, but a restore waits first|Tried, and rejected because it "delays `reads`". That was wrong: `reads` already waited for the logins, 25.1 s beside a move with `--timeout 20s`|
|Commands that change state or print a URI wait; the others report the source|Chosen. `endpoint list` has the target in `pending_branch`|

The stored `branch` still names the target during a move, because servers and gateways read it together with the route version.
`get_settled_branch` is what users see.

`--at now` was the client's time. With [the history of `writes`](writes-history.md) that time selects the source of the move for which the
restore waits, and so would undo that move again. With a database's name, the controller therefore reads the clock after the wait,
and takes the branch's commit time if that is later.

## Ordering

|Option|Verdict|
|---|---|
|A lock with a lease, held by the request's controller|A crash blocks the database until the lease ends, and a paused holder needs fencing anyway|
|One transaction for all endpoints of a restore|`reads` would wait for the open transactions of `writes`|
|Forward requests to the leader, which has a mutex|The order and the work are lost with the leader|
|A record for each request, ordered by its etcd revision|Chosen|

**Invariant:** a route change commits a step only while its record is the database's oldest without an outcome. An executor starts it
after seeing every predecessor's outcome, and `commit_once` requires the record's revision. So a deposed leader can at worst repeat the
current operation, whose steps act once. No claim is written, which saves an etcd write before each restore.

An operation makes one attempt. After `Unavailable` the command submits it again, at the end of the queue, so a failing move never blocks the
forced one that repairs it. Another change can then run between a restore's two endpoints; the retry detects that and fails.

An operation older than 5 minutes neither starts nor resumes. Otherwise a controller that returns after hours would move
production long after the operator saw the command fail. `metadata restore` omits all operations for the same reason.

A term ends only when etcd names another leader. Ending it with the 2 s lease would interrupt a swap in each short outage of etcd.

## Cost

An operation adds two etcd writes and two watch events. Release builds of 204a753 and 83cd958 ran alternately on three cores of an overloaded
machine, so only the ratios mean something. The later build also has other new steps of a start and a move.

|Restore, in ms|Runs|204a753: least, median, greatest|83cd958|
|---|---|---|---|
|`--route reads`|30|312, 425, 773|293, 463, 977|
|`--route reads,writes`|12|832, 1,106, 1,333|1,047, 1,231, 1,556|
|`--route reads`, just after the leader is killed|6|277, 420, 596|1,027, 1,471, 1,773|

The last row is the price of the design: the restore waits for an election. So a leader that also fails its successor's probes is replaced after 1 s instead of 2 s.

On [an idle machine](cost-of-fixes.md#from-204a753-to-32ede1c) at 12,000 TPS, `--route reads` took 0.46, 0.37 and 0.37 s, against 0.35, 0.32 and 0.40 s for 204a753.

**Tests.** `endpoints/operations`, and the cases of `endpoints/moves` that run commands during a move.
