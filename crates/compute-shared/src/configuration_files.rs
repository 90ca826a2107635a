//! Checksums of the files that PostgreSQL reads again at each reload, where a missing line would silently reset its setting.
//!
//! The checksum is a comment on the last line, so one rename replaces it together with the contents.

use branchline_postgres_format::compute_crc32c;

pub const CONFIGURATION_PATH: &str = "postgresql.conf";
/// Written by `ALTER SYSTEM`, and versioned in the WAL without its checksum.
pub const AUTO_CONFIGURATION_PATH: &str = "postgresql.auto.conf";
/// In the order of increasing priority.
pub const CONFIGURATION_PATHS: [&str; 2] = [CONFIGURATION_PATH, AUTO_CONFIGURATION_PATH];

fn format_checksum(contents: &[u8]) -> String {
    format!("\n# checksum {:08x}\n", compute_crc32c(contents))
}

pub fn append_checksum(contents: &[u8]) -> Vec<u8> {
    [contents, format_checksum(contents).as_bytes()].concat()
}

/// Returns the contents before the checksum, or `None` if `file` is damaged.
pub fn strip_checksum(file: &[u8]) -> Option<&[u8]> {
    let (contents, checksum) = file.split_at(file.len().checked_sub(format_checksum(b"").len())?);
    (checksum == format_checksum(contents).as_bytes()).then_some(contents)
}

#[test]
fn each_changed_bit_and_each_truncation_is_detected() {
    let contents = b"timezone = 'Asia/Tokyo'\nlock_timeout = '7s'\n";
    let file = append_checksum(contents);
    assert_eq!(strip_checksum(&file), Some(&contents[..]));
    for offset in 0..file.len() {
        assert_eq!(strip_checksum(&file[..offset]), None, "length={offset}");
        for bit in 0..8 {
            let mut damaged_file = file.clone();
            damaged_file[offset] ^= 1 << bit;
            assert_eq!(strip_checksum(&damaged_file), None, "offset={offset} bit={bit}");
        }
    }
}
