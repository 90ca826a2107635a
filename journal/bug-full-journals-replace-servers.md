# Full journals made the controller replace every server

**Found by** a model-run test of overload.

**Symptom.** A database that had written nothing lost its unlogged rows, although no host could get a lease.

**Cause.** The comparison of hosts tested only that log servers answer.

**Fix.** A log server reports a full journal as `DiskUnwritable`. While no quorum lacks that fault, a missing lease or a
failed start is no symptom, so its timeout begins once there is space again.

**Cost.** None.

**Tests.** `servers_stay_while_every_journal_is_full`.
