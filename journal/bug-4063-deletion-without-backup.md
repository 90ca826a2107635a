# 4063: The loss of etcd undid a confirmed deletion

**Found by** a model's reading of the fix of [2406](bug-2406-protection-without-backup.md). While backups failed, a branch and a
database were deleted, and an import was cancelled. After `metadata restore` all three were back.

**Cause.** Those commands did not wait for the backup, because undoing them loses no commit. But it makes deleted data readable again.

**Fix.** They take effect at once, and succeed only when the backup has them. A deletion that has exited with 1 can still be undone, as
its message says.

**Cost.** Each deletion waits for one backup, which concurrent ones share. While uploads fail, it exits with 1 after about 60 s.

**Test.** `confirmed_deletions_survive_the_loss_of_etcd`.
