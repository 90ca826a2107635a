# A bulk load on a slow link expired its own lease

**Found by** a model-run test of the computes.

**Symptom.** At 5 MB/s, a statement that wrote 65 MB ended with 08007, because the controller replaced the server.

**Cause.** A lease counts from the time at which its request is queued, and up to 8 MB for each of three log servers were queued before it.

**Fix.** Each replica's bound starts at 512 kB. It grows while it is used and acknowledgements take under 0.4 s, and shrinks while they take longer.

Counting the lease from the acknowledgement was rejected, because a delayed reply would extend it beyond the server's grant. A connection for leases
alone would share the link's queue, and renew the lease of a server whose fsync hangs.

**Cost.** A new epoch needs four round trips to reach the full 8 MB. So does a lagging log server that a commit needs, if no earlier load has filled its window.

**Test.** `bulk_load_on_slow_link_keeps_its_server`.

`a_lagging_replica_catches_up_gradually_until_a_commit_needs_it` assumed that a new epoch sends 8 MB to a server that has acknowledged nothing, which is this
bug. Its first correction allowed three more round trips, so it no longer showed that a needed server gets all that its link can carry at once. It has its
original steps and assertions again, after a load that has filled every window. `a_commit_gets_the_whole_window_of_a_lagging_replica_whose_link_is_unmeasured`
checks the bytes of each round trip without that load.
