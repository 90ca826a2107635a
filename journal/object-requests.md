# Object store requests

## Unanswered reads

One GET without an answer held a read for the client's only timeout, 120 s.

|Option|Result|
|---|---|
|A timeout under 1 s, then a retry|Rejected. A store that is slow for every request would answer none|
|A second request after a fixed time|Rejected. On a saturated link it repeats every large read|
|A second request after 250 ms without a received byte|Chosen. The read took 254 ms against a mock that ignores the first request, and 253 ms when the first body stops halfway|

Hedging is in the HTTP layer, so it covers listings too, and the library's retries stay above it. An attempt includes its
body, which costs one more copy. Writes are not hedged: they are off the path of reads and commits, and large. They get
a timeout by size.

## Credentials and addressing

The library's `from_env` would also accept variables that change the endpoint or disable certificate checks. A node that
reads another bucket than its peers would see missing layers, so only the credential variables are passed on. The library
ignores `AWS_EC2_METADATA_DISABLED`, so Branchline checks it, and local clusters set it.

Path-style addressing stays the default, because existing configurations use it and self-hosted services need no DNS
entry for it. With virtual-hosted addressing the endpoint includes the bucket, as in the library.

## The size of a database

`database show` listed every object, which took 121 s for 4 million.

|Option|Result|
|---|---|
|Sum the manifests and archive indexes|Rejected. It misses orphans and hot sets, and its cost grows with the branch count|
|A counter that each writer updates|Rejected. It drifts at each crash, so it needs the listing anyway|
|List at most 2,000 objects, and otherwise return the last background measurement|Chosen. Small databases stay exact|

The partitioned store collected each member's whole listing before returning the first object, so it now merges lazily.
The test uses 2,001 objects; 4 million were not run.

## Limits of real services

A review compared the client with the services' documentation, and imitated two limits with a proxy.

|Assumption|Observation on 204a753|Change|
|---|---|---|
|All nodes can rewrite one probe object|With one write per second and key, as on Cloudflare R2, 9 of 10 nodes reported the store as unreachable|Each node has its own object. A removed node's empty object stays, which is simpler than deleting it|
|A deletion times out like an upload|The library sends it as a POST, which had only the limit of 120 s. One lost reply stopped a controller's backups for that long|A timeout that grows with the number of objects. One of 10 s would also end a batch of 1,000 on a slow server. Backups are deleted beside the uploads, not between them|
|Throttling looks like a timeout|A prompt 503 enlarged the upload window (from reading)|429 and 503 shrink it, as a timeout does|

The cases are in `reproductions/storage/object_store.py`.
