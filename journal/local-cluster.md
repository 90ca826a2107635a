# The local cluster

**Problem.** Tests and users need a real cluster of 12 processes in about a second, many at once on one machine, with
URIs that survive restarts and no process left behind.

## No supervisor

A supervisor would be one more process to leak, and would restart the nodes that fault tests kill. The cluster directory
is the only state. A node's record has its PID, start time and boot ID, so a reused PID is never signalled.

The first version stopped a node by killing its process group. That misses PostgreSQL's backends, each of which calls
`setsid`, and a paused backend never notices that its postmaster has died. A stop now lists the descendants first.

Tests are cleaned up by a shell that waits for the end of a pipe, and then runs `cluster down --destroy`. Unlike `Drop`,
it also works after SIGKILL. `PR_SET_PDEATHSIG` does not fit: it fires when the spawning *thread* exits, and the nodes
are not the test's children.

## Ports

|Option|Problem|
|---|---|
|Bind port 0 and remember the result|The port is ephemeral, so any outgoing connection can take it while the node is down|
|A random loopback address for each cluster|Conflicts with listeners on all addresses, and surprises clients that expect `127.0.0.1`|
|Random ports below the ephemeral range|Eight clusters of 24 ports among 20,000 have about 0.8 colliding pairs, by calculation|
|The same, with reservations (chosen)|A symbolic link for each port names its owner's directory, so a reservation ends with that directory, however it is deleted|

## Object-store latency

The delay is added in the S3 client's HTTP layer. A wrapper around the `ObjectStore` trait would delay one call once,
although a listing, a multipart upload or a retry is several requests, and would need eight forwarding methods instead of
one. A proxy process would cost a copy of every byte. The `s3` profile is an assumption about public object stores, not a
measurement: log-normal, with a median of 25 ms and a p99 of 150 ms, and 90 MB/s for each request.

## Measured

Single runs on a busy 32-core machine, with services that only registered themselves:

|Operation|Time|
|---|---|
|New cluster|1.2 s|
|New cluster with three etcd members|2.2 s|
|Restart|0.6 s|
|Stop|0.2 s|
|Start of an erased etcd member|5.0 s|

An erased etcd member has forgotten its votes, so it is removed and added as a new member. Retrying that every 10 ms cost
4.7 s of CPU time, so retries now back off to a tenth of the time elapsed.
