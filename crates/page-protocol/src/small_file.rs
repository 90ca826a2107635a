//! Versioning of files that PostgreSQL writes without WAL, such as `postgresql.auto.conf`.
//!
//! A change is the main data of an `XLOG_NOOP` record. Stock PostgreSQL ignores that record, and SQL cannot emit it,
//! whereas any role can emit a logical message. The main data is `FILE_CHANGE_MAGIC` and a `postcard` `FileChange`.

use branchline_types::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::messages::ByteString;

pub const MAX_SMALL_FILE_BYTES: usize = 32 << 20;
/// The small file in which storage keeps the history file of the current timeline.
pub const TIMELINE_HISTORY_PATH: &str = "branchline/timeline-history";
/// The small files of replication slots are under this prefix and their branch's ID.
pub const SLOT_LOG_PREFIX: &str = "branchline/slots/";
const FILE_CHANGE_MAGIC: &[u8] = b"branchline file v1\0";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SmallFile {
    /// Relative to the data directory, without `..` components.
    pub path: String,
    #[serde(with = "serde_bytes")]
    pub contents: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FileChange<'a> {
    pub path: &'a str,
    /// `None` deletes the file at `path`, and every file under it.
    pub contents: Option<ByteString<'a>>,
}

impl FileChange<'_> {
    pub fn check_limits(&self) -> Result<()> {
        let path = self.path;
        if path.contains('\0') || path.split('/').any(|component| matches!(component, "" | "." | "..")) {
            return Err(Error::invalid_input(format!("path {path:?} is not a normalized relative path")));
        }
        match &self.contents {
            Some(ByteString(contents)) if contents.len() > MAX_SMALL_FILE_BYTES => Err(Error::invalid_input(format!(
                "file {path:?} has {} bytes, over the limit of {MAX_SMALL_FILE_BYTES}",
                contents.len()
            ))),
            _ => Ok(()),
        }
    }
}

/// Returns the main data of an `XLOG_NOOP` record that writes or deletes `path`.
pub fn encode_file_change(path: &str, contents: Option<&[u8]>) -> Result<Vec<u8>> {
    let change = FileChange { path, contents: contents.map(ByteString) };
    change.check_limits()?;
    Ok(postcard::to_io(&change, FILE_CHANGE_MAGIC.to_vec()).expect("a file change serializes into memory"))
}

/// Returns `None` for the main data of any other `XLOG_NOOP` record.
pub fn decode_file_change(main_data: &[u8]) -> Result<Option<FileChange<'_>>> {
    let Some(message) = main_data.strip_prefix(FILE_CHANGE_MAGIC) else { return Ok(None) };
    let change: FileChange = branchline_wire::decode_message(message)?;
    change.check_limits()?;
    Ok(Some(change))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_change_survives_encoding() {
        let main_data = encode_file_change("pg_stat/pgstat.stat", Some(b"counters")).unwrap();
        let change = decode_file_change(&main_data).unwrap().unwrap();
        assert_eq!((change.path, change.contents.unwrap().0), ("pg_stat/pgstat.stat", &b"counters"[..]));
        assert!(decode_file_change(&[0; 40]).unwrap().is_none());
    }

    #[test]
    fn path_outside_the_data_directory_is_refused() {
        for path in ["", "/absolute", "../sibling", "base/../../sibling", "base//1"] {
            assert!(encode_file_change(path, None).is_err(), "{path:?}");
        }
    }
}
