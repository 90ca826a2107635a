# One damaged archive object stopped other databases' commits

**Found by** a model-run test of page storage.

**Symptom.** After one changed byte in a branch's last archive object, its archiving failed for good. The journals filled,
and an unrelated database's commit failed with 08007.

**Cause.** Each object's index extends the previous object's root, which has one copy.

**Fix.** If that root is damaged, the new root begins with one entry that refers to it and covers all XIDs. A search of the
earlier WAL therefore fails instead of answering wrongly, and works again once the object is restored. One branch's error
also no longer cancels the horizon advances of the database's other branches.

We rejected continuing from an earlier object's root. A listing also shows objects that lost a race or that a forced recovery
discarded, and without the root nothing proves which ones belong to the archive.

**Cost.** An earlier release cannot read through such an entry after the object's restoration.

**Tests.** `other_database_commits_after_damage_to_last_archive_object`, and
`archiving_continues_after_a_lost_root_and_its_return_restores_the_earlier_wal` in the log.
