//! Keeps values in a temporary file, so that memory does not depend on the size of the rows.

use std::cell::RefCell;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use branchline_types::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The default stands for an absent value.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpoolEntry {
    offset: u64,
    pub byte_count: usize,
}

pub struct Spool {
    /// The writer, and the number of bytes that it has received.
    state: RefCell<(BufWriter<File>, u64)>,
}

impl Spool {
    pub fn create_in(directory: &Path) -> Result<Self> {
        Ok(Self { state: RefCell::new((BufWriter::with_capacity(1 << 20, tempfile::tempfile_in(directory)?), 0)) })
    }

    pub fn append_value(&self, value: &impl Serialize) -> Result<SpoolEntry> {
        let bytes = postcard::to_stdvec(value).map_err(Error::internal)?;
        let (writer, length) = &mut *self.state.borrow_mut();
        writer.write_all(&bytes)?;
        let offset = std::mem::replace(length, *length + bytes.len() as u64);
        Ok(SpoolEntry { offset, byte_count: bytes.len() })
    }

    pub fn read_value<T: DeserializeOwned>(&self, entry: SpoolEntry) -> Result<T> {
        let (writer, _) = &mut *self.state.borrow_mut();
        writer.flush()?;
        let mut bytes = vec![0; entry.byte_count];
        writer.get_ref().read_exact_at(&mut bytes, entry.offset)?;
        postcard::from_bytes(&bytes).map_err(Error::corruption)
    }
}
