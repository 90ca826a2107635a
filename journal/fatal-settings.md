# Settings that prevent a start

`postgres -C port` only parses the file. It accepted an absent library and `max_connections=1`, after which every start of
the database, and so every restore, was retried without end. `ALTER SYSTEM` is worse, because the value is in the history.

|Option|Verdict|
|---|---|
|A list of rules|Not built. Any extension can add a way to fail|
|`postgres -C shared_memory_size`|Not built. It loads libraries and compares limits, but allocates nothing and misses `session_preload_libraries`|
|After a failure, drop all settings|Not built. One bad value would also reset `max_connections` and `wal_level`|
|**Start an empty server and log in**|Chosen, both for `--set` and to bisect the settings after a failed start|

In one run on a loaded machine a trial took 12 to 200 ms after `initdb`, and a refused `database update` took 0.7 to 1 s. A
start that succeeds pays for one more login, and only if the database has settings.

A setting is ignored for one compute only, and only if the trial fails with it and passes without it. So a full disk or a
storage outage drops nothing. The price is that a host which lacks a library runs the server without it, with a warning.
