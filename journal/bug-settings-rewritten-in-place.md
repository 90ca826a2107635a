# `database update --set` reset the other settings

**Found by** a model-run test of the compute. A reload during the update committed a `timestamptz` that was 9 hours off. During a
full disk, the command left `postgresql.conf` empty for good.

**Cause.** The agent truncated the file and then wrote it, and counted a failed write as done. `pg_hba.conf` was written the same way.

**Fix.** Both files are replaced by a rename, and a failure is retried every second. The server remembers what its file holds:
a promoted replica used to compare with the settings of its start, and would have missed a return to them.

**Cost.** None.

**Tests.** `update_of_one_setting_never_resets_another`, `settings_survive_update_during_full_disk`,
`reader_of_old_configuration_sees_all_of_it`.
