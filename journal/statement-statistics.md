# Keeping `pg_stat_statements` across a swap

## Problem

The extension keeps its counters in shared memory, writes them only when the postmaster exits, and loads them only at a start. So a
swap erased the baseline with which an operator compares a patch.

## Options

|Option|Verdict|
|---|---|
|Build the file from the view, or from the shared hash table|Not built. Both need the extension's private layout, which no header has|
|Log the file like `pgstat.stat`|Not built. Every child branch would inherit the query texts, whose utility statements contain literals|
|Merge the counters at the switch|Not built. It would be exact, but needs that layout too|
|Run the extension's own exit callback in a backend, and send the file between the agents|Chosen|

The shim records the callback when the library registers it, and runs it under the extension's lock. The callback ends by removing the
file of query texts, which the shim prevents, because the swap can still be abandoned. `swap_keeps_statement_statistics` checks that too.

## What remains

The statements between the replacement's start and the switch are not counted. A clean stop and a failover still lose the counters.
