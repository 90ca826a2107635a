//! What each open descriptor of the process refers to.

use std::cell::RefCell;
use std::mem::ManuallyDrop;
use std::os::fd::RawFd;

use branchline_compute_shared::{LocalFile, MappingFile, SizeKey};
use branchline_postgres_format::RelationPath;
use branchline_types::Lsn;

use super::dynamic_memory::DynamicSegment;
use super::relation::RelationFile;

#[derive(Clone, Copy)]
pub enum Descriptor {
    /// A file of pages on the local disk.
    Local(LocalFile),
    /// A placeholder.
    Relation(RelationFile),
    /// A WAL segment that is open for writing, with the LSN of its first byte.
    Wal(Lsn),
    /// A new rewrite mapping for logical decoding, which a sync logs.
    RewriteMapping(MappingFile),
    /// The placeholder of a segment of dynamic shared memory.
    DynamicSegment(DynamicSegment),
    /// A file whose transfers are not whole pages. A statement can do without it, so it must leave the disk's reserve free.
    Temporary(LocalFile),
    /// Any other file in the data directory. It needs no sync, because a crash discards the directory.
    Disposable,
}

impl Descriptor {
    pub fn get_size_key(self) -> Option<SizeKey> {
        match self {
            Self::Local(file) => Some(file.size_key),
            Self::Relation(file) => Some(file.size_key),
            _ => None,
        }
    }
}

#[derive(Default)]
struct Table {
    descriptors: Vec<Option<Descriptor>>,
    /// PostgreSQL opens a relation file read-only only in order to copy it.
    copy_source: Option<(RawFd, RelationPath)>,
}

/// Returns `None` in a signal handler that interrupted an access. Such handlers, and the threads of an extension, use
/// no tracked descriptor.
fn use_table<T>(operation: impl FnOnce(&mut Table) -> Option<T>) -> Option<T> {
    thread_local! {
        static TABLE: ManuallyDrop<RefCell<Table>> =
            const { ManuallyDrop::new(RefCell::new(Table { descriptors: Vec::new(), copy_source: None })) };
    }
    TABLE.with(|table| operation(&mut *table.try_borrow_mut().ok()?))
}

pub fn get_descriptor(number: RawFd) -> Option<Descriptor> {
    use_table(|table| *table.descriptors.get(usize::try_from(number).ok()?)?)
}

pub fn set_descriptor(number: RawFd, descriptor: Descriptor) {
    use_table(|table| {
        let index = usize::try_from(number).ok()?;
        table.descriptors.resize(table.descriptors.len().max(index + 1), None);
        table.descriptors[index].replace(descriptor)
    });
}

pub fn remove_descriptor(number: RawFd) {
    use_table(|table| {
        table.copy_source.take_if(|(source_number, _)| *source_number == number);
        table.descriptors.get_mut(usize::try_from(number).ok()?)?.take()
    });
}

pub fn set_copy_source(number: RawFd, path: RelationPath) {
    use_table(|table| table.copy_source.replace((number, path)));
}

pub fn get_copy_source() -> Option<RelationPath> {
    use_table(|table| Some(table.copy_source?.1))
}
