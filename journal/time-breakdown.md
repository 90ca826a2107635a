# Where the time of a restore and a swap goes

**Problem.** The main job is a restore or a swap of a busy database. Earlier runs gave their total times, but not what the nodes did meanwhile.

**Method.** `benchmarks/time-breakdown.sh` ran once with the release build of 80730ed4: three restores and three swaps in turn. **This is not the full size** of
40 TB at 12,000 TPS. It had one otherwise idle 32-core virtual machine, 8 GB of orders, a hot set of 4.7-4.8 GB, six page servers, TLS, emulated round trips of 0.5 ms
and the latency of S3. 64 writers offered 12,000 TPS, and 32 readers 3,000 reads a second. A script sampled each node's CPU time, and each thread's wait for a core,
every 0.23-0.35 s. It ran on the same machine. The clients and the link emulator are not in its counts.

The limit is the CPU time that loading the hot set took on the page servers and the new agent, above their use before the command, divided by the cores that no node
used before it. It takes today's cost of a page as given, and the network as free. Times count from the command's start.

|Round|Restore 1|2|3|Swap 1|2|3|
|---|---|---|---|---|---|---|
|Server runs, s|0.81|0.56|0.54||||
|Half of the page servers have sent 99% of their pages, s|12.97|8.10|8.79|12.48|8.83|8.91|
|Five of six, s|13.27|8.10|8.99|12.87|9.21|8.91|
|The last one, s|13.27|8.10|8.99|12.87|9.21|9.09|
|Hot set loaded, s|13.27|8.12|8.91|12.77|9.12|9.08|
|**Limit, s**|2.4|2.0|2.2|2.0|2.1|2.2|
|Command returns, s|2.11|1.27|1.17|15.07|11.10|10.90|
|Pause of writes, ms||||37|37|22|
|*Threads of all nodes, until five page servers have finished*|||||||
|Computing in user mode|6.0|7.8|7.9|6.1|8.0|8.5|
|In the kernel: sending, receiving and new memory|3.9|4.2|4.1|3.3|4.2|4.2|
|Waiting for a core|14.8|12.3|12.5|10.3|11.1|12.1|
|Share of the time in which any thread waited for the disk, %|4|8|8|4|4|4|
|Cores that each page server used|0.69|0.80|0.81|0.59|0.74|0.79|
|Cores that the new agent used|1.9|2.2|2.1|1.6|2.1|2.2|
|*Requests*|||||||
|Write TPS before the command|1,115|3,463|4,502|1,370|4,435|4,610|
|Write p50 and p99 before it, ms|53, 145|18, 38|14, 30|46, 107|15, 29|13, 28|
|From its start on, ms|49, 160|16, 56|17, 61|26, 116|21, 58|19, 59|
|Read p50 and p99 before it, ms|27, 97|11, 34|8, 27|26, 91|9, 26|8, 23|
|From its start on, ms|29, 212|10, 69|10, 77|17, 98|13, 51|11, 48|

**Result.** A swap spends 82-85% of its time until the hot set is loaded, and that load is over 90% of the time until a restored server is warm. It took 4 to 6 times the limit. There is no tail: the
last page server finished within one sample of the fifth, another one was last in different rounds, and their page counts differed by at most 7%.

The nodes mostly waited. They used 9-13 of the 32 cores, while about as many threads waited for one. The parent's backends were 39-68% of those, and
share [one scheduler weight](cpu-shares.md#beside-other-programs). Neither the page servers nor the new agent were saturated. The writers never reached
12,000 TPS, also before the commands, and the first round was much slower than the others. Reads held full speed for 10 s after only one of the three restores.

**What stands in the way.** The run does not tell apart three causes of those waits: the link emulator, which all pages and commits pass; the time for which the
virtual CPUs waited for the host, which was not recorded; and the sampler's own load. The next run needs separate machines, or `LINK_DELAY=none`, and the steal time.
On separate machines, a load took [1.35-1.6 times the network's bound](warming.md#the-limit-on-separate-machines). Nothing was changed for speed.
