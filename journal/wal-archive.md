# The WAL archive and its index

## Problem

A restore must turn a time into an LSN in 20 ms with warm caches and 300 ms with cold ones, over 42 TB of WAL. At 25 ms
for each object read, that allows about ten reads in sequence at the median, and fewer with the tail. XIDs need the same
search, and they recur seven times in that history.

## Options

|Option|Estimate for 42 TB|Verdict|
|---|---|---|
|Bisect object names|1.3 million objects: 20 reads in sequence, and a listing|Too slow|
|One etcd key for each object|1.3 million keys for one database|Too large for etcd|
|A B-tree whose unfinished nodes are in etcd|up to 150 kB rewritten every 2 s|Too many bytes through etcd|
|A B-tree inside the archive objects, with only the root's address in etcd|5 reads in sequence|Chosen|

Only the last was built. Each object ends with the unfinished nodes of every level, and holds the nodes that it
completes. So one upload adds both WAL and index, and a node is never in an older object than its children. Deleting the
oldest objects needs no change of the index.

## Decisions that followed

- **The writer labels each chunk with a cursor:** its last whole record, the running maximum of the stamps, and the last
  commit. It has to decode its WAL anyway for the clock check. Servers then index, compare and recover replicas without
  decoding.
- **The cursor carries the last commit's position.** The answer for a time is the end of the last commit, which can be
  gigabytes before the first later one. With that field, a search decodes one chunk or one block.
- **XID ranges instead of filters.** Commits in one block have nearly consecutive XIDs, so two integers exclude almost
  every block. A long transaction widens one block's range, and costs one more parallel read for the XIDs that it spans.
- **Archiving is the only re-replication.** A closed epoch is archived at once. Copying it to another server would be a
  second mechanism with the same effect, except during an outage of the object store.
- **Trimming waits 3 s,** or a subscriber that is a few milliseconds behind would have to read the object store.
- **Subscriptions are requests, not streams.** Each names its start LSN, so changing servers is only a retry, and a slow
  shard holds no memory on a server. The cost is up to one more round trip of ingest delay.

## Keeping up with a bulk load

One thread compressed a branch's WAL, at 176 MB/s against appends at 253 MB/s. A long load would have filled the journal,
which stops every branch on those servers. A job also recorded nothing until all its objects were stored, so after 3 s
the other replicas would upload the same WAL.

Now four threads compress an object, each object is recorded as soon as it is stored, and the number of uploads grows
with the backlog. In one load of 1.1 GB of WAL at 210 MB/s on a busy machine, the backlog levelled off between 400 and 540
MB. The old build reached the same 550 MB at 118 MB/s. Those are single runs, and other changes also sped up that load.

Speed alone cannot bound the backlog, because the object store may be slow. So the agent limits the writer by the rule in
backpressure.md, with a target of 2 GB. Its floor is 32 MB/s, twice the peak of the order workload: an outage of the object
store slows bulk loads and leaves transactions alone, until the journal is full.
