# A swap handed over to a replacement with a full disk

**Found by** a model-run test of the compute. The promotion could not create a WAL segment, so the old server restarted and lost
its unlogged rows.

**Cause.** No readiness check read the free space.

**Fix.** Each status of a replacement, including the one in the pause, refuses the swap below 64 MB or a quarter of the disk's
reserve. The whole reserve would be too strict: temporary files may fill the disk up to it, and a swap on that host must still
work. A disk that fills after that check still restarts the old server.

**Cost.** One `fstatvfs` in the pause.

**Tests.** `swap_survives_full_disk_of_replacement`.
