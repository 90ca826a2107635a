# 703: A standby ran `archive_cleanup_command`

**Found by** a model-run test of access. A test branch's swap, or a standby, deleted production's archived segments.

**Cause.** Replacements and standbys are hot standbys with the user's settings, which a stock primary ignores.

**Fix.** Their command line clears every recovery setting that runs a command or ends replay: the cleanup, end and restore
commands, and the recovery targets. Refusing the settings was rejected, because stored and imported databases have them.

**Cost.** `SHOW` gives an empty value for them after a swap.

**Tests.** `swap_of_test_branch_keeps_production_archive` and `standby_keeps_production_archive`.
