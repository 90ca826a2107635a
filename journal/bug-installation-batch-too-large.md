# `swap --all --postgres` exceeded etcd's request size

**Found by** a model-run test with long histories.

**Symptom.** The command failed with "request is too large" once many branches had about 200 ancestors.

**Cause.** It rewrote 62 branch records in one transaction, whatever their size.

**Fix.** A batch has at most 1 MiB.

**Cost.** None.

**Tests.** `fleet_swap_changes_installation_of_branches_with_many_ancestors`.
