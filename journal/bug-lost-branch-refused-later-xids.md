# A lost branch of `writes` refused every later XID

**Found by** a model-run test of the recovery procedures.

**Symptom.** After the documented deletion of a branch of `writes` that forks from lost WAL, `restore DATABASE --before-xid` exited with 3 for the whole retention.

**Cause.** An XID is compared on all branches that have had `writes`, and an absent history counted as an unknown one.

**Fix.** Once a remaining candidate or an ancestor has had a forced recovery, absent branches do not count for XIDs and LSNs. Their transactions are gone, like those of the
recovered log's own discarded WAL, whose XIDs are issued again too. A time in their periods is still refused.

**Cost.** An XID of a lost transaction can select a later one, as it already did on the recovered branch.

**Test.** `later_xid_resolves_after_deletion_of_lost_branch_of_writes`.
