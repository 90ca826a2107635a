# Page server threads for thousands of backends

Each data connection had a thread, which makes a cached read one `read` and one `write`. A thread keeps its allocator
heap, its page buffers and its send buffer, and transparent huge pages make most of that resident.

`benchmarks/many-backends.sh` has 2,000 backends scan 100 pages at a time from one page server, which holds about 0.45 GB
beforehand. Each row is one run of a development build, on a shared 32-core machine with a load average of 50 to 150, so
the rates say little.

|Design|Threads|Resident, GB|Scans per second|
|---|---|---|---|
|A thread for each connection|2,002|7.4|434|
|128 dedicated threads; the others use Tokio's blocking pool, 32 jobs at once|415|2.0|450|
|The same, with writes that never wait for the client|388|1.8|386|
|The same, with a pool that owns its 32 threads (chosen)|165|1.1|400|

The guess behind the third row was that slow clients held the extra threads. It was wrong: they remained, although only 32
jobs were admitted at once. Tokio starts a thread unless one has already marked itself idle, and on a busy host the next
job can arrive first. The writes stayed nonblocking, because a small pool needs that.

Serving every connection from the pool would add two hand-offs to each read, so it was not built. One backend's median
time for a query that misses a 16 MB cache, in five alternating runs:

|Before, µs|85|95|110|95|100|
|---|---|---|---|---|---|
|After, µs|83|97|185|94|108|

The builds also differed in unrelated commits. The latency of a pooled read was not measured.
