# A pause of the page servers at a switch restarted a healthy primary

**Found by** a model-run test of the compute. The page servers paused for 7 s while the last transaction committed. The promotion
timed out, and an unlogged table was emptied.

**Cause.** The pause's confirmation did not wait for the replacement's replay, which then needed a page after the old server had
released the log.

**Fix.** The old server flushes its WAL, and the replacement must replay all of it within 1 s before the handover. Otherwise the
attempt is repeated. Only swaps with a lowered limit used to wait.

**Cost.** The last WAL now reaches the replacement through the log servers, and no longer with the handover. That adds about one
round trip to the pause. Not benchmarked.

**Tests.** `swap_during_page_server_pause_keeps_unlogged_rows`.
