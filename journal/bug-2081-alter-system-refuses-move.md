# 2081: A fatal `ALTER SYSTEM` value refused a move of `writes`

**Found by** a model's reading of the fix of bug 313, and then reproduced. With `--set max_connections=50` and
`ALTER SYSTEM SET max_connections = 1`, the move needed `--force`, although the server had the database's value.

**Cause.** The check compared only the names of the ignored settings with the database's.

**Fix.** The server's state lists separately the settings whose own line of the database's configuration was removed.

**Cost.** One field in that state.

**Test.** `fatal_alter_system_value_of_database_setting_does_not_refuse_move`.
