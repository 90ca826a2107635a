# 3062: A role whose name was reused between two restores got the dropped role's privileges

**Found by** a model-run random test of roles and moves.

**Cause.** A role that production created and dropped between two moves has no marker, so the first copy passed on no proof of the drop. At the
second move the two roles had different creators, and matched by name.

**Fix.** A move of `writes` that copies the logins leaves a marker for all roles of its source, which later copies pass on. If production lacks
a role from such a branch, it has dropped it. The endpoint's list of earlier branches was rejected as that proof, because it includes moves
with `--restore-logins`, and those of releases whose copies have no origin.

**Cost.** One row for each move, since bug 3262 bounded the marker. Suppose that a branch created a role before it became production, where that role matched
another by name. On a fork from before that move, the role later counts as dropped, and keeps its privileges under another name.

**Test.** `role_name_reused_between_two_restores_gets_no_privileges`.
