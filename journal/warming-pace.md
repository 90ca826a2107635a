# How fast a warming may run

## Problem

On one idle 32-core machine with TLS and 0.5 ms round trips, a restore of 3 GB took the parent's worst second at 12,000 TPS
down to 40–64%. We suspected the link emulator, warming's CPU, ingest backpressure, the cache's writeback, and the parent's
small share under [autogroups](cpu-shares.md).

## Isolation

One build read switches from a file, and a sampler read each process's `schedstat` every second. 64 writers and 32 readers
offered 12,000 and 5,000 transactions a second. Each figure is one restore. The controls' worst seconds were 97.3–99.7%.

|Warming|Parent's worst second, %|Reads in the restore's second second|Load, s|Cores of the agent and the page servers|
|---|---|---|---|---|
|Unlimited, with automatic compression|54.5, 60.9|3,044, 4,633|3.6, 2.8|10–12|
|The same without huge pages for shared buffers|62.2|5,425|4.1|8–10|
|Unlimited, and the agents' autogroups at nice −12|41.7, 47.0|2,882, 3,037|2.7, 2.2|11–14|
|Unlimited, and the window requests no compression|46.3|4,148|2.1|8–9|
|The same with 192 pending pages for a stream, and no huge pages|66.2|5,025|2.0|8–10|
|100,000 pages a second, no compression and no huge pages|81.8|4,952|4.1|6|
|The same with 50,000|87.0|5,557|Over 5|4|
|1,000 pages a second, without and with huge pages|88.1, 93.5|4,199, 4,468||2–3|
|Unlimited, without the link emulator; with and without compression|97.4, 94.7|5,002, 4,994|2.4, 2.4|8–9|

**The cause is CPU contention, which a nearly full client pool amplifies.** Before the restore, 18 to 20 cores are busy, 3.5 of
them with the emulator. A transaction then takes 4.7 ms, against 2.0 ms without the emulator, so 56 of the 64 writers are busy.
Any latency above 5.3 ms lowers the throughput. An unlimited warming adds 10 cores, and the time that the emulator's threads wait
for a core rises from 0.2 to 1.9 s each second. Even the misses alone cross that latency, so no warming policy reaches 97% in this setup.

**Compression made it worse.** Busy cores delay the [window's](warming-window.md) probes, which looks like a full link. The warming
then requested compression, which took more cores.

Wrong guesses:

- More weight for the agents' sessions made the dip deeper, because the warming threads are in one of them.
- Huge pages had no visible effect.
- Writeback and backpressure: the cache is in memory, and commits never paused for more than 12 ms.
- We assumed that the fastest warming helps readers most. They recovered soonest at 50,000 pages a second, which loads the
  hottest pages in the first second and leaves the cores to the misses.

## Options

|Option|Verdict|
|---|---|
|A low priority|Nice values order only the threads of one session, and [it starved warming](warming.md#priority-after-a-restore) behind saturating readers|
|A fixed limit|It wastes an idle host with a fast link|
|Follow the latency of the parent or of misses|It needs a baseline, which a new server lacks, and cannot tell a cold page server from a busy one|
|**A guaranteed rate, and more only while a quarter of the host's cores are idle**|Chosen. It cannot starve, and it protects every neighbor on the host|

The guaranteed rate is the 500 MB/s that `database show` assumes. A swap's replacement follows the same rule instead of its fixed
800 MB/s. The window requests compression only while a warming is below that rate.

## Separate machines

One machine cannot answer this question, because warming, the link emulator and the parent share its cores. With TLS and no standby,
what are the parent's worst second and the time to full speed for 5,000 reads a second, with 3 GB and with 16 GB hot?

## Next steps

- Measure the chosen rule on an idle machine, for restores and swaps. Only the fixed limits above were.
- The rule sees only the compute host's cores. A busy page server on another host slows a warming only through its window.
- Give the emulator and the restored server their own cores, or use separate machines, to learn whether 97% holds there.
- A host that is too busy to reach the guaranteed rate still mistakes that for a full link. On 4 overloaded cores, 838 MB crossed as 526 MB,
  as with 204a753, and full speed took 4.4 s with both. From empty page servers it took 5.3 s, against 3.2 s, in one run each.
