# Epochs: replacing a log server, and what a restart forgets

## Problem

A writer must leave a dead log server without a dip of more than 5% in any second, and a running database must keep
committing while etcd is down. The first design replaced a server by closing the epoch and opening another in one etcd
transaction. That stops commits for the transaction. Worse, if the transaction times out, the writer cannot know which
epoch a recoverer will read, so it can acknowledge nothing until etcd returns.

## Options for a replacement

|Option|Verdict|
|---|---|
|Stop, record the new epoch, resume|Not built. The pause is small, but an unknown outcome blocks commits for the whole outage.|
|The same, after a read that shows etcd is up|Narrows the window and does not close it.|
|Copy the old epoch to the new server|Costs time in proportion to the unarchived WAL, and needs a membership change inside an epoch.|
|Write to both epochs until the outcome is known|Chosen. No pause, whatever etcd does. The servers that stay get each chunk twice for a few milliseconds.|

Three rules came from working through that option:

- An epoch needs a random nonce beside its number. A deposed writer's proposal and its successor's epoch have the same
  number and can meet on one server.
- The proposal goes to etcd only after its own quorum has granted a lease. Otherwise a recoverer of the new epoch finds
  no lease to wait for, while one from the old epoch still runs. The model check finds this in 10 steps when the rule
  is removed.
- A first epoch needs no such lease, so its first lease request and its etcd transaction travel together. A handover is
  therefore one etcd round trip.

## What a restart forgets

A restarted server must not accept appends for an older epoch, but a server with an empty disk cannot tell which epochs
are older. So the comparison is reversed: the epoch names each server's random process identity, and the server refuses
any other. Three things follow. Seals and leases live only in memory, so a takeover needs no fsync unless it copies. The
journal holds nothing but chunks, so its segments need no order and no checkpoint. And a recoverer can tell from the
answers which servers restarted.

"Answers from all three" was not enough by itself: two erased servers and a lagging one also give three answers. A disk
identity makes that case stop with an error.

## Mistakes

- **A failed write was treated like lost data.** With full disks on two servers, a takeover would then have been refused
  although nothing was lost. A failed write now only stops acknowledgements. Found by reading the code.
- **Recovery obeyed the journal's size limit.** With full journals and all servers restarted, the tail could not be
  archived before it was recovered, nor recovered before something was archived. Found by reading the code.
- **Servers sealed the old epoch as soon as etcd showed it closed.** If etcd failed between applying the writer's
  transaction and answering it, the writer still needed the old quorum, and stalled. A test with a lost reply showed it.
  Acknowledgements now say whether the server has seen their epoch in etcd, which decides the proposal.
- **An epoch can begin with two servers** when the third takes over 100 ms to accept. At a load average near 90, that made
  at least 3 of 25 test runs fail on their assumption of three. The writer now looks for the third at
  once.
- **A server was known only by its address.** One test run in 20 recovered an epoch that had no safe quorum: a stopped
  server's port had been reused, and another server answered for it. The same would let a writer count one disk twice.
  Every request now names the server that it is for.
- **A replica that fell 64 MB behind was excluded for 10 s,** like one with a failed disk. A benchmark that paused each
  server for 4 s, 2 s apart, then stopped commits for 1.9 s. Only a server that refuses appends is excluded now.
- **An undecided proposal stopped all reconnections,** because one task did both. While etcd was full, a paused server caused
  a proposal and lost its connection. After a second server's pause, commits stayed stopped although all servers ran. The
  writer now reconnects to the replicas of both epochs while it retries the transaction.

## Clocks

Two places could refuse a stamp from the future. A check on each server is simpler, but a compute and a log server on
one machine share their clock, and a takeover keeps whatever the longest replica has. So the writer checks, against the
median of the servers' clocks. At first it checked only stamps that were ahead. A clock that is behind is as bad: commits
are dated too early, and a restore includes the mistake. An old stamp alone proves nothing, because a paused backend has
one too, so the writer compares its own clock at the time of the append.

## Failure domains

A writer compared replica sets by health and draining only. After a domain had failed and returned, logs kept two replicas in another, whose
loss left 5 to 7 of 18 databases down. The number of domains is now the last part of the score, and an epoch that lacks one counts as degraded.

The archive normally takes the closed epoch at once. For an outage of the object store, the closed epoch gains a replica in the returned domain,
which the existing copy job fills. Exchanging a replica was rejected, because it would first lower the number of copies. The writer adds it
with its next epoch, since any other change of the record fences it. For a log without a writer, a server of that domain adds itself.
