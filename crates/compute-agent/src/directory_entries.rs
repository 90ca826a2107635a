//! Changes to the entries of a running server's directories. Like `ServerDirectory::open_file`, they follow no link.

use std::fs::File;
use std::io::Write;

use branchline_types::{Result, ResultExt};
use rustix::fs::{AtFlags, Mode, mkdirat, renameat, unlinkat};
use rustix::io::Errno;

use crate::directory::ServerDirectory;

impl ServerDirectory {
    /// Returns the directory that contains `relative_path`, and the last component.
    pub fn open_parent<'a>(&self, relative_path: &'a str) -> Result<(File, &'a str)> {
        let (parent, name) = relative_path.rsplit_once('/').unwrap_or((".", relative_path));
        Ok((self.open_file(parent)?, name))
    }

    pub fn has_file(&self, relative_path: &str) -> Result<bool> {
        Ok(self.get_data_path().join(relative_path).try_exists()?)
    }

    pub fn create_directory(&self, relative_path: &str) -> Result<()> {
        let (parent, name) = self.open_parent(relative_path)?;
        mkdirat(parent, name, Mode::RWXU)
            .map_err(std::io::Error::from)
            .add_context(|| format!("creating {relative_path}"))
    }

    pub fn remove_file_if_present(&self, relative_path: &str) -> Result<()> {
        let (parent, name) = self.open_parent(relative_path)?;
        match unlinkat(parent, name, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            result => result.map_err(std::io::Error::from).add_context(|| format!("removing {relative_path}")),
        }
    }

    pub fn rename_file(&self, source_path: &str, target_path: &str) -> Result<()> {
        let (source_parent, source_name) = self.open_parent(source_path)?;
        let (target_parent, target_name) = self.open_parent(target_path)?;
        let result = renameat(source_parent, source_name, target_parent, target_name);
        result.map_err(std::io::Error::from).add_context(|| format!("renaming {source_path}"))
    }

    /// The server sees either the old or the new contents.
    pub fn replace_file(&self, relative_path: &str, contents: &[u8]) -> Result<()> {
        let temporary_path = format!("{relative_path}.new");
        self.remove_file_if_present(&temporary_path)?;
        self.open_for_update(&temporary_path)?.write_all(contents)?;
        self.rename_file(&temporary_path, relative_path)
    }
}
