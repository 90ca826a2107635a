//! Small files with their contents, and the names and lengths of the files whose pages are stored separately.

use std::collections::{BTreeMap, BTreeSet};

use branchline_page_protocol::{SLRU_SEGMENT_PAGES, SlruSegment};
use branchline_postgres_format::{CONTROL_FILE_PATH, ControlFile, Oid, Slru};
use branchline_types::{Error, Key, Result};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::{ByteBuf, Bytes};

use super::document::Document;
use crate::keys::FILES_KEY;

#[derive(Default, Serialize, Deserialize)]
pub struct Files {
    /// By path relative to the data directory.
    #[serde(serialize_with = "serialize_contents", deserialize_with = "deserialize_contents")]
    pub contents: BTreeMap<String, Vec<u8>>,
    /// Page counts by SLRU and segment number.
    slru_segments: BTreeMap<(Slru, u32), u32>,
    pub tablespaces: BTreeSet<Oid>,
}

/// Gives the same encoding as the default, which goes byte by byte and would exceed a start's timeout for large files.
fn serialize_contents<S: Serializer>(contents: &BTreeMap<String, Vec<u8>>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(contents.iter().map(|(path, contents)| (path, Bytes::new(contents))))
}

fn deserialize_contents<'a, D: Deserializer<'a>>(deserializer: D) -> Result<BTreeMap<String, Vec<u8>>, D::Error> {
    let contents = BTreeMap::<String, ByteBuf>::deserialize(deserializer)?;
    Ok(contents.into_iter().map(|(path, contents)| (path, contents.into_vec())).collect())
}

#[derive(Serialize, Deserialize)]
pub enum FilesChange {
    WriteFile(String, #[serde(with = "serde_bytes")] Vec<u8>),
    /// Deletes a file, or every file under a directory.
    DeletePath(String),
    AddSlruPage(Slru, u32),
    DeleteSlruSegment(Slru, u32),
    AddTablespace(Oid),
}

impl Document for Files {
    const KEY: Key = FILES_KEY;
    type Change = FilesChange;

    fn apply_change(&mut self, change: FilesChange) {
        match change {
            FilesChange::WriteFile(path, contents) => _ = self.contents.insert(path, contents),
            FilesChange::DeletePath(path) => {
                self.contents.remove(&path);
                // `0` is the character after `/`.
                self.contents.extract_if(format!("{path}/")..format!("{path}0"), |_, _| true).for_each(drop);
            }
            FilesChange::AddSlruPage(slru, page) => {
                let page_count = self.slru_segments.entry((slru, page / SLRU_SEGMENT_PAGES)).or_default();
                *page_count = (*page_count).max(page % SLRU_SEGMENT_PAGES + 1);
            }
            FilesChange::DeleteSlruSegment(slru, number) => _ = self.slru_segments.remove(&(slru, number)),
            FilesChange::AddTablespace(tablespace) => _ = self.tablespaces.insert(tablespace),
        }
    }
}

impl Files {
    pub fn has_slru_page(&self, slru: Slru, page: u32) -> bool {
        let page_count = self.slru_segments.get(&(slru, page / SLRU_SEGMENT_PAGES));
        page_count.is_some_and(|&page_count| page % SLRU_SEGMENT_PAGES < page_count)
    }

    pub fn iterate_slru_segments(&self) -> impl Iterator<Item = SlruSegment> {
        self.slru_segments.iter().map(|(&(slru, number), &page_count)| SlruSegment { slru, number, page_count })
    }

    pub fn get_required_file(&self, path: &str) -> Result<&[u8]> {
        let contents = self.contents.get(path).map(Vec::as_slice);
        contents.ok_or_else(|| Error::invalid_input(format!("the data directory has no {path}")))
    }

    /// Only its identity and parameters are current. `Transactions` holds the counters.
    pub fn parse_control_file(&self) -> Result<ControlFile> {
        ControlFile::parse(self.get_required_file(CONTROL_FILE_PATH)?)
    }
}
