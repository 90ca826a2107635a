# A disk cache that outlives its process and its owner

## Problem

A point read took 63 ms from the object store and 3 ms from the disk cache. That cache was an unnamed file, so each restart or
upgrade discarded it. And a shard's next owner preloaded the newest layers, although a hot page's image can be in the oldest.

## Restarts

|Option|Verdict|
|---|---|
|Write the table of slots at a clean stop|A crash would still lose everything, and an old disk would be trusted|
|Sync each chunk before its table entry|A flush for each miss, for data that can be downloaded again|
|Rely on the checksums of sections, which include their address|Correct, but each stale slot would make its layer a suspect for a repair|
|An unsynced label for each slot, with the chunk's identity and checksum (chosen)|One more write of 32 bytes for each 64 kB. The first read after a restart reads the whole chunk|

A start reads all labels, which are 0.5 GB for each TB of cache. That was not timed at such a size.

## Moves

The owner counts demand reads of chunks, including those that memory serves, because the hottest never reach the disk cache.
A successor asks for that list. Counts in the disk cache's slots would have missed those, and would have counted merges and scans.

Layers are still preloaded afterwards, and can exceed the cache. So a listed chunk survives four sweeps of the clock, and a read one survives one.
