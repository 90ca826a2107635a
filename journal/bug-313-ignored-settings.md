# A restore made a server production without its preloaded library

**Found by** a review of the earlier journal, and reproduced by a model-run test of incidents.

**Symptom.** `restore --route writes` exited with 0, and production ran without `shared_preload_libraries`. Only the agent's log said so.

**Cause.** A server starts without the settings that prevent its start, and nothing reported them to the controller.

**Fix.** The server's state lists them, and `branch show`, `restore` and `swap` print them. A move of `writes` is refused without
`--force` if one is a setting of the database. A fatal `ALTER SYSTEM` value does not refuse it, because it is part of the history to
restore.

**The remainder.** A swap or a failover could still replace a server that had the setting with one that lacked it. Such a swap now needs
`--force`, and such a standby is never ready, so a crashed primary restarts on its own host. After the loss of that host, the next one starts
without the setting, as docs/compute.md promises: the alternative is no server.

**Cost.** Such a restore or swap needs `--force`, or a repaired host, and a drain waits for that. A database whose hosts all lack the library has
no ready standby.

**Tests.** `restore_reports_ignored_setting`, `writes_moves_to_server_without_setting_only_with_force`, `swap_loses_setting_only_with_force`
and `crash_does_not_fail_over_to_standby_without_setting`.
