//! PostgreSQL settings on which the shim's guarantees depend.

/// These go on the command line, which overrides every configuration file. The shim refuses to start without them.
pub const ENFORCED_SETTINGS: &[(&str, &str)] = &[
    // The shim sees a WAL flush as a call of `fdatasync`.
    ("fsync", "on"),
    ("wal_sync_method", "fdatasync"),
    // The alternatives bypass libc, or hand each read to another process.
    ("io_method", "sync"),
    ("file_copy_method", "copy"),
    ("debug_io_direct", ""),
    // After a crash, local state can be ahead of the log, so the agent starts again from the log.
    ("restart_after_crash", "off"),
    // Page versions are atomic, and redo assumes that hints are not logged.
    ("full_page_writes", "off"),
    ("wal_log_hints", "off"),
    // The summarizer needs WAL from before this server's start.
    ("summarize_wal", "off"),
    // The data directory is disposable, so preparing and syncing its files only costs time.
    ("wal_init_zero", "off"),
    ("recovery_init_sync_method", "syncfs"),
    // The collector's files would be lost with that directory, and would keep every entry from `branchline logs`.
    ("logging_collector", "off"),
];

/// With the value `off`, only one WAL flush is in flight. That about doubles commit latency, and sends fewer and larger
/// messages to the log servers, which suits a host that is short of CPU. See journal/pipelined-commit.md.
pub const PIPELINED_COMMIT_SETTING: &str = "branchline.pipelined_commit";

/// With the value `off`, a commit keeps its locks until the quorum has it. A contended row then takes one commit in each
/// round trip, and other sessions' replies never wait. See journal/early-lock-release.md.
pub const EARLY_RELEASE_SETTING: &str = "branchline.early_lock_release";
