# Design review before the second release

**Problem.** About 18,000 lines were added after 6efe1cb, among them early lock release, socket loans, local gateways, shard
replicas and index prefetch. The review looked for dead code, duplication, unclear names and files with several jobs. The
history checks of the release had begun, so it made only edits that cannot change behavior.

## Examined

|Scope|Method|Result|
|---|---|---|
|Public items, dependencies and scripts of the whole tree|A count of each name's uses. It misses an unused item that shares its name|Two unused functions, two unused dependency declarations|
|Duplication in the whole tree|A search for runs of six lines with equal text or shape; the 60 longest of 181 pairs|Mostly constants and declarations; see below|
|Names added after 6efe1cb|Lists of the types, the function names of up to four words, and the words in bindings|One metaphor, `has_room`|
|Older names and comments|A search for everyday words|Three names and about 25 comments|
|New modules|Each header; in full, the shim's `early_release`, `socket-loan/src/lender.rs`, `page-server/src/replicas.rs` and `gateway/src/session/cursors.rs`|Only the last has two jobs|
|File sizes|Line counts|The longest Rust file has 500 lines|

## Changed

- Removed `get_pending_count`, `for_images`, and the workspace's declarations of `hdrhistogram` and `thiserror`.
- Renamed `has_room`, `verdict`, `stranger`, and `victim` where it meant a fault's target.
- Comments say release, discard, abort or time out, where they said "give up" for all four.
- No page named `log.sh`, `page-servers.sh` or `index-scans.sh` of `benchmarks/`. They measure current features, so
  the docs now name them.

## Left

|Finding|Reason|
|---|---|
|The gateway and the history checker have similar TLS verifiers|A checker that shared the product's code would share its defects|
|The shim's `declarations.rs` files, and the constants of `redo`, have equal shapes|They declare different parts of PostgreSQL|
|Two `process_utility` hooks have one signature, and two macros one pattern|PostgreSQL fixes the signature. The macros generate Rust and C assertions from the same input|
|Nine public functions are used only by tests|Integration tests and other crates' tests cannot use `cfg(test)` items|
|Three functions return `Result<Result<..>>`|An enum of outcomes would be clearer, most of all for `BorrowedSocket::send_responses`. That changes control flow on a data path|
|`early_release` keeps its state in ten thread-local cells|One state type without I/O could be tested alone. It guards durability, so that change needs its own history checks|
|`gateway/src/session/cursors.rs` both parses cursor names and routes batches|The parser belongs in its own module. The file had just received fixes that were under test|
|`REPLACED_SERVER_TIMEOUT * 10` in that file has no name|The same|
|Constructors such as `load` and `create` have no noun|The type is the noun at each call|
|`choose_victim` in the page cache|It is the standard term in cache replacement|
|`LeftBehind` in the OpenAPI document|It is part of the released API|
