# 2405: Log servers archived WAL in a copy of the bucket

**Found by** a model-run test of the limits that bug 609's journal admits. The log servers ran with the name of a copy, a client
committed, and the journals were recycled. With the correct configuration the branch never started: its WAL was only in the copy.

**Cause.** A copy has the cluster's marker, and nothing else tied a node to the bucket. Page servers and controllers had the same bug.

It is no regression. Two earlier builds had passed the case once each, but 1a381ee failed it in a further run, with the same
missing objects. The case waited a fixed 12 s for the recycling, and passed if none had happened. It now waits for that
condition. In one of two runs without the fix, no recycling came within 60 s. By reading, that happens if the real archive advances after
the copy: the log servers then cannot read its root in the copy, archive nothing, and lose nothing. No log of such a run was kept.

**Fix.** A controller records its bucket name and endpoints in etcd. A node with the same ones uses the bucket, as before. Any other
node refuses its own requests to the bucket until a check has passed, which it repeats each second:

1. It asks for a metadata backup, and waits up to 2 s.
2. Its bucket must list the last backup that etcd confirms. After an answer in step 1, no earlier copy has that.
3. Without that answer, only a controller may use another bucket name. So a stopped cluster can move, and the other nodes follow.

|Rejected|Reason|
|---|---|
|Trim WAL only after another node has seen its object|etcd would already name objects that the bucket lacks, and it would cover only log servers|
|Check the backups on every node|A cluster whose backups were deleted could never write a new one|
|Require an answer in step 1 for other endpoints too|A node behind its own proxy could not restart while backups fail|

A host can also reach a copy at the recorded name and endpoints, such as through another DNS server. The first fix asked for a backup at a
process's first upload. It accepted the copy while no backup was confirmed, and a log server's own fallback backup to the copy would
have counted as evidence. Its listings also delayed uploads.

Now a log server or page server stores an object with a random name, and uploads no WAL or layer until controllers have found it. That needs no
backup. Uploading at once and only delaying the trimming was rejected again: a restarted server drops what etcd calls archived.

**Cost.** One etcd read at a node's start, and one write at a controller's. A node with another location starts up to 2 s later. A log server or
page server that starts without them keeps its data in its journal or spool until they return.

**Tests.** `log_servers_with_copy_at_the_buckets_address_lose_no_commit`, `copy_at_the_buckets_address_loses_no_commit_while_backups_fail`,
`log_servers_with_copy_of_the_bucket_lose_no_commit`, `controller_and_page_server_store_nothing_in_copy_of_the_bucket`
and `stopped_cluster_moves_to_copy_of_its_bucket`.

**A controller on the copy.** At first one controller's answer sufficed if the others were silent for 1 s. One that reached the copy then
verified a log server on it (`controller_on_a_copy_of_the_bucket_verifies_no_log_server`).

|Option|Result|
|---|---|
|A majority of the registered controllers|Chosen: any two verified nodes then share a controller. The old controllers would never answer after `metadata restore` on new machines, so that command removes them. With one of two controllers down, a restarted node uploads nothing until it returns or is removed|
|A longer wait for the other controllers|Elapsed time still decides|
|Also require the object that the previous verified node wrote|It leaves the first node after the copy, and one lost object could stop all uploads|
|Upload, keep asking silent controllers, and recycle no journal until all have agreed|etcd would name objects that only the copy has, so the branch would stay down|

**A cluster restored from a copy.** Log servers with that cluster's file and the same `cluster_secret` found a later branch absent from etcd, confirmed their own
fallback backup, and recycled its WAL. The case gave them 12 s, which rarely sufficed, so it looked flaky. With 30 s it failed at the first attempt
(`log_servers_keep_their_journals_in_restored_copy_with_same_secret`). Recycling now needs the verified bucket too.

That cluster's own running controllers confirm the bucket, and the later branch was lost again (`log_servers_keep_branch_that_running_copy_lacks`).

|Option|Result|
|---|---|
|Discard a branch only on a record of its purge|Not built. The copy can purge a branch too, or end a log with `branch recover`, and a log server follows both. After a real restore, the chunks of a branch that the backup lacks would occupy the journal for good, as would those of a purge whose record has expired|
|Compare the bucket's location with the node's previous one|Not built. It would refuse a node that returns from a proxy to the direct address, and accept one that gets the copy's bucket and etcd in two steps|
|**Refuse the restored etcd at the node's start, on two recorded facts**|Chosen. It covers every deletion, because no service runs|

A log server's data directory lists each location that it has verified, and a restored etcd is accepted only with one of those. For a copy at the same address,
a log server records the last confirmed backup, and the cluster record has the revision that was restored. A real restore takes the latest backup, and no client
commits to a branch before its backup is confirmed. `log_servers_keep_wal_that_running_copy_has_abandoned` needs the first fact, and the case above the second.
Without the fix, the former ended earlier: the copy's own log servers had taken the names, and the original's could not start again.
A cluster with the same secret, the same bucket address and the latest confirmed backup is what "etcd is lost" produces, so a node joins it.

## A token instead of the vote

The majority failed in both directions. Two of three controllers on an outdated copy verified log servers there, so the objects were divided between two
buckets, and no node reported it. With one of two controllers down, nothing was verified. A vote counts hosts, and says nothing about which bucket has the data.

etcd already named the last verified node's object. That is now a chain: a process uploads only while its bucket has that token, and replaces it by
compare-and-swap, at its start and after uploads. Running processes read the record every 5 s. At first one controller's confirmation sufficed; see the next section. Any verified node's
miss still refuses, because a continuously replicated copy receives every token.

|Rejected|Reason|
|---|---|
|The token alone|A node on a continuously replicated copy would take the cluster from the running nodes|
|Replace it before each upload counts|An etcd write and three more requests for each object, and no flush without etcd. It would narrow only the case below, whose recovery stays the same|
|The last metadata backup as the token|Backups can fail while uploads succeed, and any node may write one|
|Check each object before its WAL is trimmed|In which bucket? It needs the token first|

**What no rule covers.** Let a copy be current, and all nodes on the original silent. A controller on the copy then sees exactly what it would see on the original
with those nodes down, where it must continue. So it continues, which is the documented move of a stopped cluster. Unlike before, the nodes on the original then refuse
it and raise `BucketUnverified`. A copy from the last 10 s of uploads counts as current, and a silent node can upload for 5 s more. Names are unique, so copying the
objects back gives one complete bucket.

**Cost.** One etcd read every 5 s on each storage node and controller. A cluster that uploads adds one write and three object requests in that time. A deleted token
stops uploads until an operator stores it again, as with `cluster-id`.

**A write without a reply.** A starting node at first kept one path for all its attempts. If etcd had applied a write whose reply was lost, another node
could replace that token and delete its object, while the next attempt made it the token again. Every node then refused the bucket. Each path is now written
to etcd at most once. A new path for every attempt was rejected: a refused node would leave two objects a second.

**Tests.** Both cases of `reproductions/metadata/bucket_token.py` fail on 31188e2.

## The token and a quorum

The token protects only against an outdated copy. A copy of a stopped cluster is current, so one misdirected controller moved that cluster, where the
vote had required a majority. The two rules answer different questions, and a starting node now needs both.

|Option|Result|
|---|---|
|The token and a plain majority|With one of two controllers down, no restarted storage node uploads again|
|All controllers, or one that is verified|After a restart of all nodes with one failure domain lost, nothing is archived until an operator acts|
|A majority, or any verified controller|One controller whose route changes while it runs would outvote two|
|**A majority, or exactly half with one that is verified**|Chosen. For an odd count it is the earlier rule. A verified controller owes that to an earlier quorum and has the token, so the tie needs no new trust, unless its route has changed while it ran|

Without a quorum, nodes upload nothing, keep their journals and raise `BucketUnverified`. A majority on a current copy still moves the cluster, as it always did.
`half_of_the_controllers_cannot_select_a_current_copy` fails with the token alone. `most_controllers_on_a_copy_of_the_bucket_verify_no_log_server`
had one of three controllers outdate the copy, which is the step that the rule forbids. It now uses two, and requires that the copy is outdated.
