# A wrong clock ended the undelete window

**Found by** a model-run test with skewed clocks.

**Symptom.** A controller that was two days behind, and reached no other node, deleted a database that then could not be undeleted.

**Cause.** It served requests with its own clock as the only sample.

**Fix.** A deletion, a reset, a TTL and a change of the retention require that the controller has had cleanup's quorum of clocks since its start. Requiring it for all requests would
block restores and `node remove` after a disaster.

**Cost.** Those requests fail on a controller that has not reached most nodes, or three failure domains.

**Tests.** `isolated_controller_with_wrong_clock_keeps_the_undelete_window`.
