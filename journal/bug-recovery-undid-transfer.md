# A recovery from the bucket undid a move's logins and sequences

**Found by** a model-run test of the operator's tools.

**Symptom.** Only the bucket was left 5 s after `restore --route writes`. After the recovery, a revoked password logged in, and IDs began at 1 again.

**Cause.** The move was in the metadata backup, but its changes were ordinary WAL, which is archived every 30 s.

**Fix.** That WAL is archived before the move's outcome is recorded. Archiving after the release of the clients would cost no pause, but leave a window. If it fails for 10 s, the
move completes with a warning, because a log that cannot be archived must not stop production. A forced recovery also makes a read-only endpoint's branch get its copy of the logins again.

**Cost.** The pause of a move of `writes` includes one upload of WAL.

**Tests.** `move_of_writes_keeps_logins_and_sequences_after_recovery_from_bucket`.
