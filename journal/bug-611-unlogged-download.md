# A slow download of an unlogged file never ended, and a resumed one was buffered whole

**Found by** a model-run test of infrastructure faults. An 80 MB table at 280 kB/s started again every 240 s, so its branch never
started. After one closed connection, a 570 MB table took 1.8 GB of the agent's memory.

**Cause.** Each file was one request, under the client's timeout for a whole request. The library resumed it with one range request
for the rest, whose body the hedging layer buffers.

**Fix.** A file is read in ranges of 2 MB, two at a time, and each range has five attempts.

**Cost.** One `HEAD` for each file, and at most 4 MB in flight for it; the throughput was not measured.

**Tests.** The cases `branch_starts_when_unlogged_download_takes_five_minutes` and `resumed_unlogged_download_needs_bounded_memory`.
