# 518: Commands exited with 3, "nothing changed", after a change

**Found by** a model-run test of commands' outcomes. [Two more cases](bug-518-reverted-move.md) concern moves of `writes`.

**Cause.** An error keeps its kind on its way up, so the refusal of a late step became the refusal of the command. Two commands also
wrote before they checked.

**Fix.** `Error::report_change` turns a refusal or a usage error into a failure that names the change. Every command was read for
steps after its first write.

|Command|Change|
|---|---|
|`database cutover`|It checks everything, with the new settings, before it stores them. Later errors, also of a retry, exit with 1|
|`database import`|One transaction replaces a failed import. With `--cutover`, a refused cutover exits with 1|
|`restore`|Errors after the branch's creation exit with 1. Without a slot for a temporary server, it waits for production's own answer|
|`swap --force`|It never exits with 3 once its replacement is assigned. Reporting the rollback from the agent would miss a lost reply, and the attempts of another controller|
|`swap`|It exits with 1, not 0, if the attempt failed and the new server died before etcd named it. Found by reading; no test|
|`branch create --before-xid`, `branch recover`, `endpoint set`, `gc`, `database rotate-password`, `cluster up`, and the description that ends a `database` command|Errors after the change exit with 1|
|`node drain`, `node remove`|They [fail](bug-511-drains.md) if the node is undrained meanwhile|

The other commands are one transaction, or can only fail with exit code 1 after it. A refused `endpoint set` can still have started
its target's server and advanced its sequences, which only leaves gaps.

**Cost.** A forced swap whose replacement never became ready exits with 1, although it rolled nothing back.

**Tests.** `refused_forced_swap_rolls_nothing_back`, `refused_cutover_stores_no_setting`, `refused_restore_creates_no_branch`,
`refused_import_keeps_earlier_copy` and `refused_branch_creation_creates_no_branch`. `late_refusals` covers `import --cutover`, `branch recover`
and `cluster up`. No trigger of a late refusal is known for `gc` and `rotate-password`.
