# `history` printed a name that meant another branch

**Found by** a model-run test of the control plane.

**Symptom.** A deleted branch of `writes` and a later one were both called `main`. The printed restore command selected another transaction.

**Cause.** No name could select the deleted branch.

**Fix.** It is printed and accepted as `NAME@ID`. That selects only branches that have had `writes`, so a token gains no access to other deleted ones. Another
ambiguous ancestor's commits are listed under the searched branch, which has them too.

**Cost.** A new syntax.

**Tests.** `branch_and_xid_from_history_select_listed_transaction`.
