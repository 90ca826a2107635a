# Installing PostgreSQL, etcd and MinIO

**Problem.** A user has only Rust and a C compiler, may be root, and may start several clusters or test binaries at
once on an empty cache. A half-installed PostgreSQL must never be used.

## Options

|Option|Crates in the runtime crate's tree|Notes|
|---|---|---|
|rattler with its solver and channel index|about 325, in an earlier experiment|12–16 s in that experiment. Each installation downloads the index only to find packages that are already pinned|
|rattler's extraction and linking, with our own lock file (chosen)|301|No index and no solver|
|Our own unzip and prefix replacement, with rattler's types for the channel's address|216, plus archive crates|Would reimplement conda's rewriting of paths inside binaries|
|The HTTP client alone|135|Needs the channel's address in our source|

The chosen option installed PostgreSQL 18.6, PostgreSQL 18.4, etcd and MinIO into an empty cache (487 MB) within one
4.5 s test run, on a busy 32-core machine with a nearby mirror.

I expected that leaving out the solver would remove most of rattler's crates. It removed few: the types crate alone adds 81.

## Atomicity

conda packages embed their final path, so the obvious method is to install in place and write a marker last. Instead
the packages are linked into a staging directory with the *final* path embedded, synced, and renamed. The fast path is
then one `stat` with no lock, and an interrupted installation leaves only a staging directory that the next one deletes.
Hashes are checked before extraction.

## Root

PostgreSQL refuses to run as root, so root runs it as `nobody`, who cannot read root's home directory. Root's cache is
therefore under `/var/cache`, and modes are set explicitly, whatever the umask. Granting PostgreSQL the capability to
search any directory would have been shorter, but would let SQL superusers read the cluster's secrets.
