# Checking the log protocol

## Problem

Tests with real sockets reach few interleavings, and the dangerous ones need a seal, a restart and a late message within
one round trip.

## Model check

The production state machines hold byte strings, times and maps, which make too many states. The model is therefore
abstract, with a few bytes for each server, but it calls the production `Survey` for every decision about quorums and
copies. Sorting the servers removes symmetric states. One configuration with records, leases, restarts and a replacement
together was not attempted; each run combines two or three of them.

|Records|Clock ticks|Restarts|Replacement|States|
|---|---|---|---|---|
|2|0|3|no|2,223,089|
|1|0|1|yes|2,275,451|
|0|3|3|no|739,198|
|0|2|0|yes|523,692|

Those four and the seeded defects took 65 s of CPU time, so the default run allows one restart fewer in the first three.
The long run took 8 minutes on a busy machine:

|Records|Clock ticks|Restarts|Replacement|States|
|---|---|---|---|---|
|3|0|3|no|18,832,384|
|1|0|3|yes|42,550,692|
|2|0|0|yes|6,617,615|
|0|2|1|yes|5,232,270|

The model found no violation. It catches all nine seeded defects, with traces of 5 to 10 steps.

## Simulation

The writer, the replica and the recoverer run unchanged on Tokio's paused clock. The recoverer's driver was first tied to
the connection pool; it got a four-method `Network` trait so that the simulation runs it too. Seeded defects live in the
simulated environment, for example a network that repeats one server's acknowledgement as all three, so production code
has no test switches. All ten are caught within the first five seeds.

The first 200 seeds passed at once. **Seed 10730 found a real bug,** the only failure in about 20,700 seeds:

1. A client reads etcd during a replacement, finds the old epoch open, and is delayed.
2. The replacement is recorded. The old epoch's end is earlier than the last commit that it took part in, because those
   commits went to both epochs.
3. The old epoch is archived up to its end, and its servers drop it.
4. The client asks those servers for the head, and gets a position before an acknowledged commit.

A branch created at that head would have lacked commits. The client now reads the record again after asking the servers.
Thinking about it exposed a second case: a later view of the archive could confirm a tail that a takeover had discarded.
The model could not have found either, because it has no archive and no readers.

After the fix, seeds 0 to 89,999 passed, with 28.2 million commits and 1.66 million epochs.

## What neither covers

The supervisor that chooses servers, the journal's files and the subscription's failover run only in tests with real
sockets. The stall after a lost etcd reply (log-epochs.md) was found there, not by the simulation, which checks progress
only after all faults have healed.

## After batching and hedging

The rules for when each replica gets its chunks changed, and the messages and quorums did not. The simulation runs the new
rules, and the long model check and seeds 0 to 29,999 passed again. The simulation's chunks are too small to reach the
limit on catching up, so `tests/send_policy.rs` covers that directly.

## A test that raced its own premise

`the_head_of_a_dead_writer_is_a_recorded_end` timed out once in the suite, and then in 12% of 300 runs with 150 copies on one
disk. My first guess was a connection reset in the test's proxy; draining the proxy changed nothing (37 timeouts against 35).
The test polled for the head while an unacknowledged append was still on its way to the disks, and a search may close the
epoch without such an append. It now waits until two replicas hold the append, and then requires the head at the first
attempt. That passed 600 of 600 runs under the same load, alternated with the old test.
