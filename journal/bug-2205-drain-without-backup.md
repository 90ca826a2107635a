# 2205: A log server's drain did not wait for the metadata backup

**Found by** a model-run test of the fix of [604](bug-604-branch-without-backup.md). While backups failed, three of six log servers
were removed and erased. After the loss of etcd, the branch needed `branch recover`, which left 1,000 of 3,000 rows.

**Cause.** A drain ended once etcd's archive record covered the server's epochs. The backup had an earlier end, and named the
erased disks. Recycling a journal segment waited for the backup, but giving up the whole journal did not.

**Fix.** The drain of a log server, and so its removal, ends with a wait for the backup.

**Cost.** One backup for each drain. While uploads of the backup fail, the drain does not finish.

**Test.** `removal_of_log_servers_survives_the_loss_of_etcd`.
