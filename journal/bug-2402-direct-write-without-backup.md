# 2402: A direct client could write to a branch that the backup lacked

**Found by** a model-run test of the limit that [604](bug-604-branch-without-backup.md) named. Backups failed during
`restore --route reads`, a client of `direct_uri` committed after `BEGIN READ WRITE`, and the branch was lost with etcd.

**Cause.** The API only put `default_transaction_read_only` into the URI, which any client can override.

**Fix.** The server applies the gateways' rule to logins that pass no gateway. They wait up to 30 s until its agent has seen a backup
of the branch's and the database's names, and then fail with 57P03. The API no longer waits, and has one form of the URI.

**Cost.** Each agent follows three more tables. While uploads fail, a new branch can be read only through a read-only endpoint.

**Tests.** `direct_read_write_transaction_survives_the_loss_of_etcd`. `direct_commit_after_cutover_survives_the_loss_of_etcd` accepted
any error and then ended. It now requires that the error names the backup, that the next attempt commits once backups resume, and
that this commit survives.
