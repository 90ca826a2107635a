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
the limit. A restore now uses up to eight threads.

At first every start loaded the whole list. For 400 test branches a day with a 4 GB list, that is 1.6 TB read from the
page servers that production uses, mostly for branches that run a few queries. They now load 256 MB with one thread.
