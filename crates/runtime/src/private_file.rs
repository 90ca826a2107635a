//! Files that hold secrets.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use branchline_types::{Result, ResultExt};

/// Replaces `path` atomically and durably with a file that only its owner can read.
pub fn write_private_file(path: &Path, content: &str) -> Result<()> {
    let directory = path.parent().expect("a file has a parent");
    let replace_file = || {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(content.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    replace_file().add_context(|| format!("writing {}", path.display()))
}
