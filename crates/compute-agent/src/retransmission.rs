//! Checks that the kernel ends the connection of a lost gateway while a reply is in flight, so that its locks are released.

use std::fs;
use std::path::Path;

use branchline_types::{Error, Result, ResultExt};

pub const SETTINGS_DIRECTORY: &str = "/proc/sys/net/ipv4";
/// These take 51 s, and the default of 15 takes 15 minutes.
const MAX_RETRY_COUNT: u32 = 7;

pub fn check_retransmission_limit(settings_directory: &Path) -> Result<()> {
    // Linux 6.15 added this setting together with the socket option with which the shim limits each connection.
    if settings_directory.join("tcp_rto_max_ms").exists() {
        return Ok(());
    }
    let path = settings_directory.join("tcp_retries2");
    let text = fs::read_to_string(&path).add_context(|| format!("reading {}", path.display()))?;
    let retry_count: u32 = text.trim().parse().map_err(Error::internal)?;
    if retry_count > MAX_RETRY_COUNT {
        return Err(Error::refused(format!(
            "net.ipv4.tcp_retries2 is {retry_count}, and must be at most {MAX_RETRY_COUNT} before Linux 6.15, so that the \
             transactions of a lost gateway release their locks; set it in /etc/sysctl.d"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_retry_count_needs_the_socket_option() {
        let directory = tempfile::tempdir().unwrap();
        for (name, value, is_accepted) in
            [("tcp_retries2", "7\n", true), ("tcp_retries2", "15\n", false), ("tcp_rto_max_ms", "120000\n", true)]
        {
            fs::write(directory.path().join(name), value).unwrap();
            assert_eq!(check_retransmission_limit(directory.path()).is_ok(), is_accepted, "{name}={value}");
        }
    }
}
