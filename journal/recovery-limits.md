# Suspected losses in recoveries, tried on the running system

Each attempt ran once on a loaded machine, with one controller, during the work on 0.3.0.

## Not reproduced

|Suspicion|Attempt and result|
|---|---|
|Controllers that start on a current copy at the bucket's address lose later commits silently|The cluster moved to the copy, and committed 1,000 rows. Back on the original, it did not verify the bucket and answered no query. With the copy's objects added, it had all rows. Deleting that copy would lose objects, which the assumptions exclude|
|A copy that is made while nodes run is accepted at the bucket's address|1,000 rows were committed and flushed after `databases/` was copied. The copy was refused, both in listing order and with `databases/` first|
|A direct connection commits on a branch that the backup lacks|The server now holds such logins. `direct_read_write_transaction_survives_the_loss_of_etcd` covers it|
|A new physical slot lacks the WAL since the last checkpoint|Its creation now takes a checkpoint. `new_physical_slot_keeps_its_wal_with_a_short_retention`, `slot_from_replication_command_keeps_its_wal_with_a_short_retention` and `slot_without_reservation_keeps_its_wal_after_first_use` cover it|
|A node without evidence runs alone on an old etcd, or starts without the object store|`old_etcd_is_refused_after_a_new_controller_ran_alone` and `old_etcd_is_refused_after_start_without_object_store` cover it|

## Only read

|Suspicion|Reason|
|---|---|
|A copy at the bucket's address has a token that follows every upload, but lacks older objects|It is accepted, and the branch then names the missing object. That state equals a bucket that has lost it. A copy in listing order takes the token first|
|A verified controller whose route changes decides a tie between two current copies|It needs an even number of controllers, and ends like the first row above|
|The original's nodes join a second cluster with the same secret, bucket address and latest backup|That state equals the documented restore of etcd|
|Behind a gRPC proxy, writes before the first reply of a new term stay in the old period|Nodes would have to use such a proxy, and write within one round trip of etcd's rollback|
|A position that is 4,096 periods old is compared only by its revision|It takes that many starts or connections on the old etcd while the node is down. The backup's period and the journals' writers are still compared|
