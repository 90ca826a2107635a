# 3262: A role lost its privileges after `writes` had left its branch and returned

**Found by** a model-run test of the fix for bug 3062, which caused it. After the return, main created a role. A branch that became production
with `--restore-logins` created the same name, and the move back to main renamed main's role to `dropped_role_OID`.

**Cause.** The marker for all roles of an earlier production branch also covered the roles that this branch created after a return.

**Fix.** The marker has the source's LSN at the move. It does not apply to a target that has later history of that branch: the branch itself,
a later fork, or, for copied roles, a branch with a later marker. The roles there are newer, or were alive at the move and have their own markers.

|Rejected option|Reason|
|---|---|
|A branch does not get its own marker|The branch that succeeded it keeps the outdated marker|
|An OID as the bound|The logged counter is up to 8,192 ahead, so it would cover the next roles too|

**Cost.** One row for each move of `writes`, instead of one for each earlier production branch. By the code, a branch that got a newer role only
through `reads` has no later marker, so an outdated one still applies there, and the role keeps its privileges under another name. That was not run.

**Tests.** Both cases of `logins_after_returns`.
