# A failover to another ICU version accepted duplicate keys

**Found by** a model-run test of the compute: 5,985 rows with 3,000 distinct primary keys.

**Cause.** Placement only preferred a matching host. Without one, the server started and an alert fired.

**Fix.** The agent refuses every start, promotion after a failure and replica whose collation versions differ from those of the
branch's last server (`compute-agent/src/dependencies/admission.rs`). The controller keeps trying other hosts.
`swap --accept-collation-change` writes the new versions into the branch's record, which needs no new format.
An import had the same gap, and is refused without that flag.

|Option|Judgment|
|---|---|
|Refuse in placement|Not built: it misses a host that was patched and rebooted, whose record is old|
|Start read-only|Not built: index scans would still miss rows|
|Read every database's catalogs at each start|Not built: a login to each database in every failover|
|Compare the record with one query on the new server, and read the catalogs only in doubt|Chosen|

The record follows DDL by about a second. So a restart also compares the server with the versions that `initdb` stored, and reads
the catalogs if they differ. An inherited record proves nothing, because the parent can have changed its installation alone.

**Limits.** An import compares the source's versions only at
its start, and only in databases that allow connections.

**Cost.** A branch without a matching host is down until an operator decides. A restart runs one more login and query.

**Tests.** `failover_to_other_collation_version_accepts_no_duplicate_key`, `unplanned_starts_prefer_matching_hosts`,
`collation_that_no_record_has_waits_for_matching_host`, `stopped_branches_start_after_accepted_collation_change`,
`import_refuses_other_collation_version`.
