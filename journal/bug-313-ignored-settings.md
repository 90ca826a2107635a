# A restore made a server production without its preloaded library

**Found by** a review of the earlier journal, and reproduced by a model-run test of incidents.

**Symptom.** `restore --route writes` exited with 0, and production ran without `shared_preload_libraries`. Only the agent's log said so.

**Cause.** A server starts without the settings that prevent its start, and nothing reported them to the controller.

**Fix.** The server's state lists them, and `branch show`, `restore` and `swap` print them. A move of `writes` is refused without
`--force` if one is a setting of the database. A fatal `ALTER SYSTEM` value does not refuse it, because it is part of the history to
restore. A failover still starts without the setting: the alternative is no server.

**Cost.** Such a restore needs `--force`, or a repaired host.

**Tests.** `restore_reports_ignored_setting` and `writes_moves_to_server_without_setting_only_with_force`.
