# One host's wrong clock purged a deleted database

**Found by** a model-run test of the operator's procedures.

**Symptom.** After a stop of all nodes, one of four hosts started first, with a clock that was two days ahead. A database that had been deleted a minute
earlier was purged, and branches expired early.

**Cause.** Cleanup accepts the clocks of a minority of the nodes if they are in three failure domains. A node's default domain is its name, so the five roles
of one host counted as five domains.

**Fix.** They must also be on three hosts, by their advertised addresses. A node on loopback counts as a host of its own, as a local cluster needs. The finder's
cases run on loopback with a simulated clock for each group of nodes, so they cannot show the fix. A second model-run test, with host names, confirmed it, and purged a database
through one host with most of the nodes. A majority must now span two hosts. Requiring most hosts was tried, and stopped cleanup after the loss of a zone with two of four.

**Limits.** A host that advertises several addresses counts several times. The log's third clock also relies on failure domains alone; six attempts showed no effect of that.

**Test.** The unit tests `nodes_of_one_host_count_as_one_clock` and `host_with_most_nodes_is_no_majority_of_clocks`.

**Cost.** With two hosts, cleanup waits while either is down.
