# Batching the misses of all backends: rejected

## Problem

A page costs a page server about 10 µs in a batch and 45 µs or more alone, mostly in the kernel's socket calls and wake-ups.
After a restore, every backend misses. We expected a shared queue to bring a miss near the cost of a bulk page.

## Options

The commit "Try queues that batch the misses of all backends" has the prototype. A backend adds its key to its page server's
queue in shared memory, and sleeps. One of that queue's two threads in the agent fetches all waiting keys into the page cache,
and wakes their backends with one system call. A batch is only a prefetch, so it needs no rule of its own for correctness.

Backends read random pages from three page servers, with TLS and no link delay, on 5 cores of a machine with a load average of
100 to 150. The paths alternated on one running server. Cells are µs for each read. CPU is the sum of the backend, the agent and
the page servers, with their idle use.

|Clients|Direct: elapsed|Queue: elapsed|Direct: CPU|Queue: CPU|
|---|---|---|---|---|
|1|235, 231, 221|474, 402, 507|306, 242, 224|494, 411, 523|
|16|362, 375, 408|889, 1,166, 876|99, 103, 110|192, 251, 198|
|300, of which 128 have a page server's thread|18,194, 20,671|11,220, 11,785|267, 286|162, 175|
|300, which all have one|8,264, 8,724|10,556, 7,296|127, 130|159, 110|

## Decision

Backends keep reading directly. The queue replaces a socket's wake-up with two futex wake-ups, and adds two copies through the
cache. It pays only once batches are large, and 20,000 misses a second over three servers are one every 150 µs for each.

Its gain at 300 clients came from avoiding the page servers' hand-offs, which were [removed](connection-threads.md#shared-threads-without-a-hand-off)
instead. A batch would also wait for its slowest page, which can be a read from the object store.

Threads that poll, more batches in progress and replies in any order were not tried. Neither was a link with a delay, or an idle machine.
