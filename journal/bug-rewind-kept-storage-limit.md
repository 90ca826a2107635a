# A rewind did not end the storage limit

**Found by** a model-run test of the control plane.

**Symptom.** After `branch create --replace --from` itself at a time before a large write, a token's branch still refused writes.

**Cause.** All objects of an ancestor counted, also those after the last fork from it.

**Fix.** A deleted ancestor counts by the share of its WAL that precedes the last fork. That ends with its undelete window, as for other deleted branches,
which are freed then. This one is not, so a permanent exemption would let repeated rewinds store 1,000 times the limit.

The first version used the ancestor's mean ratio of storage to WAL. An independent test discarded 100 MB of zeros in each rewind, and so hid its live rows.
The kept WAL now counts with at least twice its length.

**Cost.** One read of etcd for each such ancestor in each pass. A rewind that keeps much compressible WAL can leave the limit in force. A file copy of a database has almost
no WAL, and needed [another fix](bug-rewind-hid-file-copy.md).

**Tests.** `rewind_to_before_large_write_ends_storage_limit`, and the optional `rewinds_do_not_hide_live_data_from_storage_limit`.
