# Access rules

## Problem

An import dropped `pg_hba.conf`, so a role that the source rejected could log in. It also cut over although a compute
host lacked an extension's library, and queries failed only afterwards.

## Where to enforce

|Option|Result|
|---|---|
|Copy the file to each server|Rejected. A server sees the gateway's address and TLS state, not the client's|
|Version the file with the branch|Rejected. A restore would bring back rules that were removed on purpose|
|Keep the text in the database's record, and match at the gateway|Chosen. It covers every branch, and works from the cache while etcd is down|

`+group` and `samerole` need the catalog, so only rules that use them add a call to the compute agent.

PostgreSQL's source showed three cases in which a plain comparison of the startup packet would admit a rejected login:
names are truncated to 63 bytes, an empty database name means the role's name, and `all` does not match physical
replication.

## Reading the source

`pg_hba_file_rules` expands `include` and `@file`, but drops quotes, so the role `"all"` looks like the keyword. Parsing
the raw files would have meant reimplementing inclusion. Instead, a rule is refused if its file quotes one of the rule's
keywords outside a comment. The stock file's comments quote every keyword. A quoted keyword inside an `@file` is not
detected.

`trust` becomes SCRAM instead of an error, because `initdb` writes it by default and the change admits nobody new. Other
methods are errors: a role that logs in through LDAP may also have a forgotten password, which would become valid.

## Libraries

Comparing `pg_extension` with the available control files would refuse extensions that are only SQL, which work without
their files, and would miss C functions outside extensions. So the check lists `pg_proc.probin` in every database, and
`session_preload_libraries` of roles and databases. It tests that the files exist and does not load them: some refuse
`LOAD` unless they are preloaded.
