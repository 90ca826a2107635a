# How fast a warming may run

A restore's warming has no rate limit. Two pacers were built and [removed](#removing-the-pacer), because neither showed a gain.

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
|**A guaranteed rate, and more only while a quarter of the host's cores are idle**|Chosen at first. It cannot starve, and it protects every neighbor on the host|

The guaranteed rate is the 500 MB/s that `database show` assumes. A swap's replacement follows the same rule instead of its fixed
800 MB/s. The window requests compression only while a warming is below that rate.

## Separate machines

One machine cannot answer this question, because warming, the link emulator and the parent share its cores. With TLS and no standby,
what are the parent's worst second and the time to full speed for 5,000 reads a second, with 3 GB and with 16 GB hot?

We ran d4f028b, **which predates the rule above**, on 15 AMD EPYC virtual machines: two compute hosts and a client with 8 cores; four page
servers, three log servers and a gateway with 4; three MinIO servers and one host for etcd and the controller with 2. Idle round trips took
1.2–1.4 ms, and chrony synchronized the clocks. Traffic passes through tunnels that use the machines' own cores, and speeds vary over minutes.
Page servers had 4 GB of memory cache and 14 GB of disk cache.

The database had 17 GB of orders and 4 shards, with 128 writers and 96 readers. Targets were 5 s old, and controls lasted 10 s. The hot sets
came from a 22 GB cache with `--read-size 16000MB`, and a 4 GB cache with `3000MB`. The readers' orders and lines were 11 and 2.1 GB of them.

Controls of 5 s selected the write rate. With 16 GB, 3,000 and 6,000 TPS held (worst seconds of 98.8 and 97.2%), and 8,000 gave 7,689.
With 3 GB, on the other host, 7,000 gave 6,101. We then used 5,000, and did not try 6,000.

|Hot set, GB|TPS|Parent's worst second, %|Its control, %|Full speed, s|First whole second from which reads hold 90%|Reads' worst second, %|Control's read p99, ms|`restore`, s|Load, s|Received, GB|
|---|---|---|---|---|---|---|---|---|---|---|
|16.1|6,000|94.8|95.8|17.51|4|33.8|18.7|1.16|51.6|10.3|
|||97.2|97.8|20.90|3|41.5|14.2|0.56|47.3|10.4|
|||97.9|96.5|10.59|9|20.4|20.7|0.78|37.4|10.8|
|3|5,000|96.3|96.0|3.62|2|47.9|23.6|0.69|4.4|1.8|
|||98.4|97.3|3.42|2|56.9|14.3|0.57|4.2|1.9|
|||98.8|98.7|3.78|2|53.8|12.9|0.56|4.0|1.8|

- **The parent's dip is gone:** its worst second is at most one point under its control's. It also loses its readers in a restore.
- **Full speed misses 2 s at both sizes.** That build lacks `--p99-allowance`, so these times use twice the control's p99, and are upper
  bounds of those with an allowance. From 2 to 3 s, the p99 was 77, 64 and 71 ms with 16 GB, and 85, 65 and 44 ms with 3 GB. Each also
  exceeds its limit with five round trips added.
- **The restored host spends its cores in the kernel.** Early in the first 16 GB restore, 4.8 of 8 cores were there, and 0.9 idle. In the second 3 GB
  restore, 3.8 and 1.1 were. We took no profile.

No client saw an error, a disconnect or a wrong answer. `bench verify` found the last run's 177,814 orders on `main`. The other runs' orders and
the restored branches were not verified.

## The restored host's cores

Those runs' logs show what filled the restored host. The page servers were 60% idle. The reads alone took 1.5 of its 8 cores, and
the warming with the allocation of huge pages took about 5, for 45,000 pages a second. So the guaranteed 64,000 would never have applied.

- **The guarantee of a restore or failover then started at a fifth,** and rose over 60 s. A saturated host would finish at most 24 s later.
- **The allocation of huge pages lasted as long as the warming:** 6 s for 1 GB of shared buffers, and 23 to 51 s for 5.5 GB. It must skip
  the buffers in use on a busy server, but counted the backends only at its start, when a restored server has none. A change counted them for each page.

One machine could not judge either change, because its other work decided whether cores were idle. The question for separate machines:
with 3 and 16 GB hot, does reaching full speed take less time with these rules than with a constant guarantee, or with no pacer?

## Removing the pacer

57f0dc76 has the constant guarantee, and 4027a9f5 the rising one with the change to huge pages. One build of the latter read switches that selected each rule.
It ran on 11 virtual machines with TLS, synchronized clocks and round trips of about 2 ms: two compute hosts with 8 cores, and with 4 cores
a client, a host for the gateway, etcd and the controller, four page servers, and three log servers with MinIO. 96 readers offered 5,000 reads a second, beside
3,000 TPS on 3 GB and 2,000 on 16 GB. The p99 allowance was 6.5 ms. The rules alternated. No client saw an error; the orders were not verified afterwards.

|Hot set, GB|Warming|Full speed, s|Reads in the third second|The control's read p99, ms|Load, s|
|---|---|---|---|---|---|
|3|No pacer|2.2|5,171|28|9.7|
|3|Constant guarantee|5.3|6,192|15|7.5|
|3|Rising guarantee|5.5|3,758|26|11.4|
|3|The same without huge pages|Over 5|3,303|15|13.3|
|3|The same, and faster only while half of the cores are idle|Over 5|1,861|45|13.4|
|16|No pacer, with the change to huge pages|11.9, 12.8, over 17|2,649, 3,110, 2,030|28, 23, 30|Over 27|
|16|Constant guarantee|Over 17 twice|3,166, 1,988|21, 41|Over 27|
|16|Rising guarantee|8.5, over 17 twice|3,712, 1,313, 2,137|23, 30, 26|Over 27|

**These runs are noisy.** The restored host lost up to 3.4 of its 8 cores to steal, which rose during the series, and a slow control raises the limit on the p99.
They show no loss either: the best 16 GB run had the rising guarantee. But no rule gained repeatably, so the simplest one stays.

One machine agreed. With 2.5 GB and six cores for the restored server, the reads' p99 in the fifth second was 7 ms without a limit,
10 to 28 ms at a fixed 500 MB/s, and 22 to 28 ms at 100 MB/s. Those were eight single runs, of which some omitted huge pages or changed their allocation.
Neither of those changes had a visible effect, so that one was removed too.

We had expected misses to be cheap once the warming left them the cores. At 1,000 pages a second, the p99 stayed at 26 to 42 ms, against a control's 13, and backends
waited almost only for pages. A miss took about 1 ms over the 0.5 ms link, and 90 to 130 µs of CPU in the page servers, in a profile without a dominant function.

## Next steps

- Full speed after 2 s needs cheaper misses, or fewer sequential ones. Slower warming does not give it.
- Profile the restored host's kernel time on separate machines without steal. The first touch of new memory is the suspect.
- Busy cores still look like a full link. Compression was then the largest cost of the page servers and, after `pwrite`, of the warming threads.
- A restored server's allocation of huge pages still interrupts backends that connect after its start.
