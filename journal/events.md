# Events

## Problem

An operator could not tell why a server had restarted or an endpoint had moved. The causes were in the logs of several nodes, by ID.

## Options

Only the last was built.

|Option|Judgment|
|---|---|
|The leader derives events from changes of records|A change does not show its cause, and a new leader misses some|
|One object for each event, like the audit log|It cannot be atomic with the change, and listing one database reads all objects|
|One record with a list for each database|Every failover would read it first, and could conflict with another branch's|
|One record for each event, in the change's transaction|It adds no request and no conflict|

A swap's cause is in its `Replacement`, because the new server's agent commits the promotion.

A limit for each database would be too small for a cluster with one, or too large for 1,000. So the cluster has one limit, and the
databases with the most events lose theirs first. A crash loop then erases only its own database's history.
