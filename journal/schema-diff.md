# Comparing two branches' schemas

## Problem

A comparison took a second branch, two runs of `pg_dump` and `diff`, and one missing view gave over 70 lines.

## Options

|Question|Option|Verdict|
|---|---|---|
|Where to read|The branches' own servers|Rejected. Printing a view or a default locks its table, so a token could load production and wait behind its migrations. A template has no server|
||Two temporary forks on one host|Chosen. It costs two starts, and only the differences cross the network|
|What to read|`pg_dump`|Rejected. It locks every table in one transaction, and the default lock table has about 30,000 entries. Its text needs a parser to name a changed column|
||One row for each object from the catalogs|Chosen. `pg_identify_object` names it, and PostgreSQL's own functions print it. The kinds are a closed list, which docs/test-branches.md states|
||Only the catalog rows that changed since the fork|Rejected. A rename changes the text of objects whose rows are unchanged|

**Invariant:** a comparison reads only forks that the caller could have created, through the same function as `branch create`. A token's forks are owned, so they lose
production's credentials before the first query. They have no name record, so no gateway routes to them, and a TTL removes them after a controller's crash.

Privileges print as differences from the default. Comparing the stored lists would report a `GRANT` that a `REVOKE` has undone.

## Tests

`schema_diff_agrees_with_pg_dump` applies and reverses 20 kinds of change in different seeded orders on two branches. The result must be empty
exactly if the dumps are equal, and must name the changed objects and no others.
