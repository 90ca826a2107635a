# Hot sets

## Problem

A new server that loads pages one miss at a time reaches full speed slowly. It needs the list of its parent's hot pages
as of the restore target, because the latest list describes the mistake.

## Finding the list for an LSN

|Option|Cost|
|---|---|
|A pointer in the WAL, as a versioned file|No lookup, and inherited by branches. But a running server must write it, and cleanup still needs a listing|
|A record in etcd for each list|Thousands of records per branch|
|Objects named by LSN (chosen)|One listing and one read, while PostgreSQL starts|

One list every few seconds for 30 days would make the listing hundreds of requests. Lists are thinned into time buckets
that double with age. A simulated month, with one list every 30 s, keeps fewer than 100, and a target's list is at most
half its age plus a minute older. Buckets are aligned to absolute time. A rule based on the gap to the next newer list
would delete every list as it aged.

A list is published only when 5% of its pages are new, so a steady or idle server causes no requests.

## Loading

Ranks are kept to 16,384 pages, and each tier is sorted, so requests are runs of neighboring blocks.

With four threads, 131,247 pages (1 GB) loaded in 770 ms and 135,641 in 647 ms, both including the two object-store
requests. That was a development build at a load average of 100. The four loading threads had 62% of the samples of the
agent and the page servers together, mostly in the kernel's page cache. We had expected redo on the page servers to be
the limit. warming.md describes the later design.

At first every start loaded the whole list. For 400 test branches a day with a 4 GB list, that is 1.6 TB read from the
page servers that production uses, mostly for branches that run a few queries. They now load 256 MB with one thread.

## Where the cache lives

On a quiet machine at 12,000 TPS, warming 4 GB took 7.6 and 8.8 s, and a restore reached full speed after 9.8 s. Some
time after the warming, the writer's worst second fell to 2.0% in the restore and to 5.9% in the swap (one run each of
`benchmarks/warming.sh`, commit 1a57df6). The log servers shared the disk with the cache files, so the suspected cause is
the writeback or deletion of 4 GB of dirty pages, which an `fsync` waits behind. We did not trace it.

Production caches are now `memfd` files, within a budget for each agent. Memory, unlike file pages, cannot be reclaimed,
so test branches and whatever exceeds the budget stay on disk. `--cache-memory-megabytes 0` gives the old behavior.

With eight threads and the cache in memory, three successive restores of 395,515 pages (3 GB) loaded them in 4.8, 3.4 and
2.6 s (development build, load average 85; only the first had write traffic). In the first, the page servers' largest cost
was the zeroing of new huge pages as their own caches grew. The last made no object-store request. The agent's time is
spread over copying and the kernel's page allocation, with no single cause.

## The end of a burst

A server checked its hot set only after 1,024 further accesses. If a check fell near the end of a bulk load, and the server then
stayed idle, the last pages were never published. On an overloaded machine, `corrupt_local_versions_change_no_page_and_are_rebuilt`
timed out with a hot set that stayed at 2,841 pages. A check that follows 1,024 accesses is now repeated once after any further access.

## Restores that loaded a fraction of the cache

One restore loaded 11,700 of its parent's 135,000 cached pages, and another 3,072 of 54,800. There were three causes.

|Cause|Rule now|
|---|---|
|Thinning kept the first list of each time bucket. After a burst that is the list of a nearly empty cache, and the complete one, which had stayed current for hours, was deleted|It keeps the last of each bucket. A seeded test compares every target with the unthinned history|
|A time resolves to the LSN of the last commit. Lists that followed it had higher LSNs, because PostgreSQL also logs without commits|A list also precedes the target if it was published by the target time. A skewed clock of the object store only selects a neighboring list|
|Checks backed off to 32 s while the cache was stable, and slept through its next change|A check is due once the pages that entered the cache reach 5% of the list|

Naming lists by the last commit's LSN would also fix the second. But on an idle database, the list of a long mistaken
statement would then replace the one before it.

B-tree pages above the leaves, and visibility maps, rank first. The page cache records that property when it stores a
page. One that is left only in shared buffers ranks by its count there. Inspecting the buffers too would touch all of their
memory every few seconds.

## Hot sets that a replacement missed

`replacement_has_pages_that_were_first_read_after_its_warming` failed once in a full run: after 60 s the replacement had none of the table's pages.
We blamed a [pacer](warming-pace.md) of that time, which had no part in it. The failure needed a periodic publication between the table's creation and its eviction.
The test now waits for that publication, and failed at once with the old code.

|Cause|Rule now|
|---|---|
|A swap's publication did not update the list against which the publisher counts new pages. Pages that had left the cache before the swap and returned afterwards were not new|Both publications update one record|
|The replacement took the latest publication after PostgreSQL's start as loaded, although its warming had listed them before that start|The warming reports the publication that it loaded|
|Two publications at one LSN within one second looked the same|They are compared by their ETags|

The last two were found by reading the code. The test also assumed that a scan's last pages are published, although they can be fewer than 5%.
It now scans a second table after the one that it checks. It passed 21 of 21 runs at a load average of 50 to 70.
