# 503: `swap` restarted a server that was switching or starting

**Found by** a model-run test of the controllers, without a fault. Unlogged rows were lost.

**Cause.** The probe answered only whether a primary was running. Every other state counted as a failure, and that path did
not check for another swap. A start that was cancelled after it had voided the saved unlogged relations did not save them again.

**Fix.** The probe distinguishes starting, switching and unresponsive. A swap first refuses another one, and waits for a
start unless the server's status shows a failure. A start that has voided the snapshot gets 20 s to finish before a stop,
which then saves the relations.

**Cost.** A swap of a server whose start hangs is refused after 60 s, and needs `--force`.

**Tests.** `second_swap_does_not_restart_server`, `swap_during_start_keeps_unlogged_rows` and
`agent_stop_during_start_keeps_unlogged_rows`.
