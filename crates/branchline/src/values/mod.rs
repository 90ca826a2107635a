//! Parses and formats the values that users type.

mod names;
mod time;
mod urls;

pub use branchline_types::{format_seconds, format_size, parse_duration, parse_seconds, parse_size};
pub use names::{BranchName, parse_branch_of, parse_name, parse_setting, strip_database};
pub use time::parse_time;
pub use urls::is_plaintext_off_loopback;
