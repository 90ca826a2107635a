# 3041: `rotate-password` changed nothing on an imported base backup, and exited with 0

**Found by** a model-run test of imports. The source was a base backup of a database that had had one rotation.

**Cause.** The superuser's comment named a rotation only by its number, and each database counts from 1. A dump, or a rotation that was lost
with etcd, leaves the same comment.

**Fix.** A rotation has a random ID, which the comment includes. One from an earlier release keeps its comment, so that the upgrade does not
replace a password that a user set afterwards.

**Cost.** One optional field in the database's record.

**Test.** `password_rotation_applies_to_imported_base_backup`.
