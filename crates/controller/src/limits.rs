//! The ranges of options that several commands accept.

use branchline_types::{Error, Result};

const MIN_CACHE_BYTES: u64 = 4 << 20;
const MAX_CACHE_BYTES: u64 = 4 << 40;
pub const MAX_SHARD_COUNT: u32 = 256;
pub const MAX_TTL_SECONDS: u64 = 3650 * 86_400;

pub fn check_range(parameter: &str, value: u64, range: std::ops::RangeInclusive<u64>) -> Result<()> {
    if !range.contains(&value) {
        return Err(Error::invalid_input(format!(
            "{parameter}={value} is not between {} and {}",
            range.start(),
            range.end()
        )));
    }
    Ok(())
}

pub fn validate_cache_bytes(cache_bytes: u64) -> Result<()> {
    check_range("cache_bytes", cache_bytes, MIN_CACHE_BYTES..=MAX_CACHE_BYTES)
}
