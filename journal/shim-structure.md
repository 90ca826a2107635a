# The shim's bindings and dispatcher

## Problem

42 of the shim's 44 top-level modules formed one import cycle. Six sets of declarations extended each other, and the order of hooks and
transaction callbacks followed from the order of their installation.

## Bindings

|Option|Result|
|---|---|
|bindgen at build time|Not built. Every build would need libclang and PostgreSQL's headers|
|bindgen's output, committed|Not built. It changes every field access, and cannot evaluate expressions such as a lock's index|
|One list of names and types, from which a C program prints the values|Chosen. All 538 generated constants and offsets equaled the earlier ones. Types are still declared, and checked by the C compiler|

## Breaking the cycle

The dispatcher alone was not enough. Most remaining edges came from modules that had both a fact and a policy: `startup` held the shared memory,
`admission` the connection's route and the lease check, and `session_state` the access to local locks. Those became `server`, `route`, `lease` and `postgres::locks`.

PostgreSQL reads a transaction callback's successor before it runs the callback. With one callback for all modules, that successor could be the
entry that `commit` frees whenever a library registers its own, so an empty callback separates them.
