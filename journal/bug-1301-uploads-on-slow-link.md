# 1301: Uploads timed out for ever on a slow link

**Found by** a review of the journal's stated limits, and reproduced by a model-run test. A page server with 8 shards on a link of
1,365 kB/s uploaded one 4.2 MB layer in 200 s, although the link carried 270 MB.

**Cause.** An upload's timeout assumes 250 kB/s. 32 uploads shared the link, all timed out after 27 s, and all restarted.

**Fix.** The client limits its concurrent upload bytes, at first to 32 MB. A timeout cuts the limit to a quarter of the bytes in
flight, down to one upload. Each upload that needs at most a third of its timeout adds its size, up to twice the bytes in flight. The wait for a turn is not part of the timeout, and
uploads under 64 kB, such as probes, never wait.

The first version had no limit until a timeout. It passed the case with little time left, and even single uploads still timed out
for two more rounds, probably because the link went on carrying what the 32 abandoned sockets had buffered.

A timeout on a lack of progress, as reads have, is not possible: the client library takes a whole body and reports nothing until
the response. Longer timeouts would delay the detection of every dead connection, and only move the limit.

**Cost.** A burst starts at 32 MB, or after an outage at one upload, and doubles with each round. That was not measured. A link
on which a single upload misses its timeout (below about 155 kB/s for 4 MB) still makes no progress.

**Tests.** `flush_completes_on_slow_link` and `timeouts_lower_the_concurrency_and_prompt_uploads_restore_it`.
