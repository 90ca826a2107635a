# 701: A swap truncated the timeline history

**Found by** a model-run test of backups. After a test branch and a swap, the newest history file lacked timeline 1, and
stock recovery from an earlier base backup failed.

**Cause.** A standby starts with histories that name no earlier timeline, because its fabricated checkpoint can precede its
timeline. After the start, only the current timeline's file was completed. A promotion copies the file of its recovery
target, which is an alias if another branch has taken a number. The archiver named its backlog from the same short file.

**Fix.** The alias's file is completed too. Swaps and standby failovers share this path. The history in storage comes from
the WAL and was never short, so the next start or swap has a complete file.

**Cost.** One small file for each standby. The changelog says how to check an existing archive.

**Tests.** `base_backup_recovers_after_a_test_branch_and_two_swaps` and `base_backup_recovers_after_two_swaps_with_a_standby`.
