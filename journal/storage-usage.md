# Measuring and limiting a token's storage

## Problem

Branches and tokens had no size, and a token could fill the bucket.

## Options

|Question|Option|Verdict|
|---|---|---|
|What counts|The logical size|Rejected. Every branch would be as large as production|
||The WAL since the fork|Exact and free, but it never falls, and differs from the bill|
||The objects under the branch's prefix|Chosen. It adds up to `database show`, and lags by the upload interval|
|When to measure|In `branch create`|Rejected. A listing takes 25 to 150 ms for each branch, and the whole budget is 200 ms|
||All branches periodically|400 branches every 2 s are 17 million listings a day|
||When a branch's archive advances, then at doubling intervals up to 10 minutes|Chosen, for tokens with a limit alone|
|Deleted branches|They count|Rejected. A token could free nothing for 24 hours|
||They count while a live branch descends from them|Chosen. `usage` shows the rest apart. So churn can hold more than the limit for a day|
|Effect|Refuse new branches|Not enough: one branch can grow without bound|
||Also refuse writes|Chosen. The leader sets a flag in the token's grant, which agents already watch|

Reads, the agent's sessions and autovacuum continue above the limit. A reset or a creation that brings the token below it clears the flag in its own
transaction, because the next statement would otherwise fail for up to 2 s.

`storage_limit_stops_and_resumes_token` tests it.
