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

## Shared threads without a hand-off

The pool's hand-offs more than doubled the cost of a miss. 300 backends read random pages from three page servers with TLS, on 5
cores of a machine with a load average of 120 to 150. Each cell is one run of 5 s. The rows were not alternated.

|Design|Page servers' CPU, µs for each read|Reads|Resident, MB|
|---|---|---|---|
|128 dedicated threads; the runtime waits for the others, and hands each request to the pool|130, 127|89,420, 79,680|650|
|A thread for each connection|53, 45|190,740, 181,540|1,000|
|128 dedicated threads; the pool's threads wait for the others in one `epoll` instance (chosen)|53, 51|165,040, 172,120|Not measured|

A client can block a thread, with a partial frame or too many requests. So polling runs as jobs of 100 ms, and the pool
replaces a thread whose job takes twice that.
