//! Collections with an entry for each row. A large one lives in a mapped temporary file, whose pages the kernel can evict, so
//! that no row count exhausts the memory of the host that runs production.

#![allow(unsafe_code)]

use std::alloc::Layout;
use std::cell::RefCell;
use std::path::PathBuf;
use std::ptr::NonNull;

use allocator_api2::alloc::{AllocError, Allocator, Global};
use branchline_postgres_format::Xid;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

const MIN_FILE_BYTES: usize = 8 << 20;

thread_local! {
    /// A job has a thread of its own.
    pub static FILE_DIRECTORY: RefCell<PathBuf> = RefCell::new(std::env::temp_dir());
}

pub type LargeVec<T> = allocator_api2::vec::Vec<T, FileAllocator>;
pub type LargeMap<K, V> = hashbrown::HashMap<K, V, foldhash::fast::RandomState, FileAllocator>;
pub type LargeSet<T> = hashbrown::HashSet<T, foldhash::fast::RandomState, FileAllocator>;

pub fn collect_items<T>(items: impl IntoIterator<Item = T>) -> LargeVec<T> {
    let mut vector = LargeVec::new_in(FileAllocator);
    vector.extend(items);
    vector
}

#[derive(Clone, Copy, Default)]
pub struct FileAllocator;

fn map_temporary_file(byte_count: usize) -> std::io::Result<*mut u8> {
    let file = FILE_DIRECTORY.with_borrow(|directory| tempfile::tempfile_in(directory))?;
    // Otherwise a full disk would raise SIGBUS.
    fallocate(&file, FallocateFlags::empty(), 0, byte_count as u64)?;
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the kernel chooses an unused address.
    Ok(unsafe { mmap(std::ptr::null_mut(), byte_count, protection, MapFlags::SHARED, &file, 0) }?.cast())
}

// SAFETY: a mapping has exactly the requested size, is aligned to a page, and lasts until `deallocate`. Its file has no name.
unsafe impl Allocator for FileAllocator {
    fn allocate(&self, layout: Layout) -> Result<NonNull<[u8]>, AllocError> {
        if layout.size() < MIN_FILE_BYTES {
            return Global.allocate(layout);
        }
        // A panic fails only the job, whereas `AllocError` would abort the agent.
        let address = map_temporary_file(layout.size()).expect("the agent's disk has space for the job's files");
        Ok(NonNull::slice_from_raw_parts(NonNull::new(address).ok_or(AllocError)?, layout.size()))
    }

    unsafe fn deallocate(&self, address: NonNull<u8>, layout: Layout) {
        // SAFETY: `layout` is that of the allocation, so it selects the same source.
        unsafe {
            if layout.size() < MIN_FILE_BYTES {
                return Global.deallocate(address, layout);
            }
            munmap(address.as_ptr().cast(), layout.size()).expect("the range is mapped");
        }
    }
}

/// The items of each open transaction, as linked lists in one vector.
pub struct PendingItems<T> {
    /// Each item has the index of its predecessor.
    entries: LargeVec<(T, Option<usize>)>,
    last_indexes: LargeMap<Xid, usize>,
    free_index: Option<usize>,
}

impl<T> Default for PendingItems<T> {
    fn default() -> Self {
        Self { entries: collect_items([]), last_indexes: LargeMap::default(), free_index: None }
    }
}

impl<T: Copy> PendingItems<T> {
    pub fn add_item(&mut self, xid: Xid, item: T) {
        let index = self.free_index.unwrap_or(self.entries.len());
        let entry = (item, self.last_indexes.insert(xid, index));
        match self.entries.get_mut(index) {
            Some(free_entry) => self.free_index = std::mem::replace(free_entry, entry).1,
            None => self.entries.push(entry),
        }
    }

    /// Appends the transaction's items to `items`, newest first.
    pub fn move_items(&mut self, xid: Xid, items: &mut LargeVec<T>) {
        let mut next_index = self.last_indexes.remove(&xid);
        while let Some(index) = next_index {
            items.push(self.entries[index].0);
            next_index = std::mem::replace(&mut self.entries[index].1, self.free_index.replace(index));
        }
    }
}

#[test]
fn large_vector_is_in_a_file_until_it_is_dropped() {
    let directory = tempfile::tempdir().unwrap();
    FILE_DIRECTORY.set(directory.path().into());
    let directory_name = directory.path().file_name().unwrap().to_str().unwrap();
    let count_mappings = || std::fs::read_to_string("/proc/self/maps").unwrap().matches(directory_name).count();
    let mut vector = collect_items(0..1000u64);
    assert_eq!(count_mappings(), 0);
    vector.extend(1000..2_000_000);
    assert!(vector.iter().copied().eq(0..2_000_000));
    assert_eq!(count_mappings(), 1);
    drop(vector);
    assert_eq!(count_mappings(), 0);
}
