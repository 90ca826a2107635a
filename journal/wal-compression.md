# Compressing WAL on the wire

## Problem

A writer sends every byte three times. Between the test machines, four streams had carried 112 MB/s, which would bound a
50 GB load at 37 MB/s. One 8 MB journal segment of the order workload compresses 1.44 times with LZ4 in 4 kB blocks, 1.52
times in 256 kB blocks, and 1.83 times with zstd at level 1.

## Options

|Option|Verdict|
|---|---|
|A compressed stream on each connection|A better ratio for small chunks, but three times the CPU. Not built.|
|Forward from one log server to the next|Less traffic from the writer, but a second round trip. Not built.|
|zstd on each chunk, once for all replicas, whenever the peer is on another host|Built first, in "Compress WAL between hosts".|
|The same, but raw while the compressor is the bottleneck|Chosen.|

The first version assumed that any link between hosts is slower than the compressor. That was wrong on the first real
run. Those machines carried about 400 MB/s, and their cores were slow: a bulk load ran at 80 to 105 MB/s of WAL with the
writer's thread at 77% CPU and 0.65 of the bytes on the wire. A smaller load without compression had peaked at 160 MB/s.

A link's speed needs no probe, because the queues show the bottleneck. A full chunk means that WAL is waiting in the
ring. If under 4 MB is in flight at that moment, the links are waiting for the sender, and the chunk goes raw. Otherwise
the sender has time to compress. Smaller chunks are always compressed between hosts, since the thread is then mostly
idle. This rule has not been timed on separate machines.

Replies to subscribers are always compressed between hosts. Each has its own thread on the log server, so they scale with
the number of shards.
