# `COMMENT ON ROLE` brought back a replaced superuser password

**Found by** a model-run test of the clients. After a rotation and an `ALTER ROLE ... PASSWORD`, a comment on the superuser made
the rotated password valid again.

**Cause.** The comment was the marker of the last applied rotation, and any other text counted as none.

**Fix.** The marker is a row of `pg_shdescription` with a class that no command writes. The comment still repeats it for release
0.2.0, and data that has only the comment gets the row at its next start or superuser login.

**Cost.** One small commit on each such branch.

**Tests.** `comment_on_superuser_does_not_restore_replaced_password`.
