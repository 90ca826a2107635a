//! Names with which the compute agent asks the shim to treat logins specially. The users apply on a server's Unix socket.

/// Logs in as the bootstrap superuser, whatever its name and attributes, also to a database that allows no connections.
/// It has the maximum length of a name, because the shim overwrites it with that role's.
pub const AGENT_OVERRIDE_USER: &str = "branchline agent (override)____________________________________";
/// Writes a time barrier without reading any catalog, and then ends the login with SQLSTATE 08001.
pub const AGENT_BARRIER_USER: &str = "branchline agent (time barrier)";
/// Ends the login in the same way. The message has the PID and the relation's OID of each exclusive lock, as `PID:OID ...`.
pub const AGENT_LOCKS_USER: &str = "branchline agent (locks)";
/// Never completes its login. It reads 32-bit little-endian XIDs, and holds the latest as its `xmin`.
pub const AGENT_HORIZON_USER: &str = "branchline agent (replica horizon)";
/// On a token's branch, the server's command line has this setting, with the name of the token's role.
pub const TOKEN_ROLE_SETTING: &str = "branchline.token_role";
/// A setting of the database, with names that are separated by commas.
pub const ALLOWED_EXTENSIONS_SETTING: &str = "branchline.allowed_extensions";

const _: () = assert!(AGENT_OVERRIDE_USER.len() == 63);
