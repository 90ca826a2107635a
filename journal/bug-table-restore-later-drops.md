# `table restore` issued IDs again after a later drop of the same name

**Found by** a model-run test of repairs on application schemas.

**Symptom.** With exit code 0 and no warning, the next order got ID 133 after ID 632. It took a move of `writes` or a rebuild of the table between the target
and the drop, or a second restore as the first one's warning suggests. `revert` of the first drop did the same.

**Cause.** The search for the table's last state followed one OID on the branch of the target.

**Fix.** The controller also sends the last drop of each name on the job's branch, and the positions that its sequences have lost since. If that drop is not the
examined one, each restored sequence continues after the positions of its OID or name, and after that of its column's sequence in a snapshot before the drop, which only the target's branch can give. A warning names the drop. Using those positions in
every restore was rejected: a mistaken `setval` to the maximum, long corrected, would exhaust the sequence. Where they count, a warning says so. A model-run test of the first version showed that a rename, or a drop of over 100 tables, hides the name,
so they also count after any drop on another branch, and after an incomplete summary.

The same review found that the job chose the live PostgreSQL database by OID, which two branches can give to different databases. It now refuses another name if its branch lacks the target.

**Cost.** One more search of the history if the branches differ or for a `revert`, and one of the lost positions if any table was dropped later. Not measured.

**Tests.** The cases of `repairs/later_drops`.
