# 2102: A page server's restart made a start interrupt a clean stop

**Found by** a model-run test of starts and stops. A client connected while an idle branch was uploading its unlogged relations and
the page server was down. The new server took over the log, and the table was empty.

**Cause.** A start stopped waiting for any predecessor whose status had a storage fault when it was first read. That included a page
server, which the upload does not need, and faults that the new host shared.

**Fix.** The predecessor's reply says whether it is in a clean shutdown. Only a fault of its log servers or its disk then ends the wait, and
only if the new host lacks it in three comparisons. A predecessor that saves nothing is treated as before, so failovers are not delayed.

**Cost.** If only the stopping host has lost a page server, the start waits for the timeouts of its fast shutdown.

**Tests.** `start_waits_for_clean_stop_during_page_server_restart` and `start_waits_for_clean_stop_during_log_server_outage`.
