# How nodes talk to each other and to etcd

## Problem

Three kinds of traffic have different needs. WAL appends and page reads are latency-bound, and one client is a
single-threaded PostgreSQL backend that cannot host an async runtime. Control calls are rare, and must keep working
while a cluster runs two adjacent releases. etcd speaks gRPC. The whole product must build on a machine that has only
Rust and a C compiler, also through `cargo install --git`.

## Options

|Option|Verdict|
|---|---|
|gRPC (tonic) for everything|Rejected without a measurement. A backend would need a Tokio runtime and HTTP/2 state inside a forking process, and each message crosses a connection task, which is a thread hand-off on the commit path.|
|Binary frames for everything|One port fewer, but `postcard` is positional, so every added field breaks a rolling upgrade, and health and metrics need HTTP anyway.|
|Binary frames for data, JSON over HTTP for control|Chosen.|
|`etcd-client` crate|Its build script runs `protoc`. A wrapper can be named in `.cargo/config.toml`, but `cargo install --git` does not read that file.|
|etcd's JSON gateway|No build tool, but base64 in JSON, a second hop inside etcd, and chunked watches to parse.|
|The used etcd messages declared with `prost` derives|Chosen: about 150 lines, and no build script.|

## Decisions that followed

- The store behind `Metadata` is a four-method trait. An in-memory implementation with the same semantics (one test runs
  on both) lets models and simulations run the production transactions.
- etcd leases are not used. Their shortest TTL is about 2 s with default election settings, and expiry would make node
  liveness depend on each node's path to etcd. Controllers probe nodes directly, and elect a leader by watching one
  record's revision. Safety depends on neither.
- A compute's credential is a keyed hash of its branch identifier, so storage nodes check it without a look-up.
