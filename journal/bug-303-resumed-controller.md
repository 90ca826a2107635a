# 303: A resumed controller restarted production

**Found by** model-run tests of incidents and of the controllers. A controller was paused during a move, `writes` returned
to `main`, and the controller then fenced the healthy server of `main`.

**Cause.** The timeout of its call had expired during the pause. It deleted the server's assignment without a condition,
and sealed whichever epoch was open. A failure of etcd counted as the server's silence too.

**Fix.** The deletion requires the endpoint's record, the assignment and the log to be unchanged, and the record must still
list the branch as unfenced. Only the writer that this log record names is sealed. An etcd error ends the step, and one more
attempt follows an expired timeout, because a pause of the controller says nothing about the server.

**Cost.** A hung server is fenced about 0.5 s later.

**Tests.** `production_server_survives_resumed_controller` and `paused_controller_spares_returned_production`.
